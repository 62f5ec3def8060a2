# Workers that shared a session overloaded their node

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** With 1,500 workers, half of the `SET`s failed with `OVERLOADED`, and single ones took 60 s under a timeout of 10 s.
- **Cause:** Each command sent up to 256 tokens. Above that, each ran its own merges, with a new timeout for each round.
- **Fix:** In both packages, commands share one merge above 8 tokens, and have one deadline for all their calls.
- **Cost:** See [the design](../package-concurrency.md).
- **Test:** `client/node/test/concurrency.test.js` and `client/python/tests/test_client.py`.
