# A cancelled restore advised `--resume`

- **Found by:** an independent tester (a model).
- **Symptom:** After `imports cancel`, a running repository restore retried for `--retry-seconds`, and then printed "continue it with --resume".
- **Cause:** The command took every refusal of a node for a transient one.
- **Fix:** After a failure it asks for the hold, at most once a second, and stops if that is cancelled (`RestoreHolds.checkNotCancelled`).
- **Test:** `RestoreCancellationTest.stopsAtItsCancellationAndAtAFieldThatPrecedesItsHold`.
