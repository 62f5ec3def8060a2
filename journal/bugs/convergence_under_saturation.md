# Saturated nodes do not converge in 30 s

- **Found by:** an independent tester (a model).
- **Symptom:** Three nodes on one core each served a closed loop of about 250,000 ops/s with 30% writes, and one was down for 24 s. The replicas still differed 47 and 57 s after the heal, until the load had ended. No answer was wrong.
- **Cause:** Not isolated. The suspect is the [minimum share](../loop-scheduling.md) of background work, which is a constant and does not grow with the rate of writes. Commit 29672653 took 46 s in one run, with its own probe, and 72 s as the source alone, so no regression is shown.
- **Fix:** None yet.
- **Test:** None that is expected to fail.
