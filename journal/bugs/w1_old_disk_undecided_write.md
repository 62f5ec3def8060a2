# An old disk dropped a write that was undecided in it

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** after a restart from an image, a session read the older value for 21 s with all nodes up. Simulator seed 56097226 at c407f588 had the same cause.
- **Cause:** `StreamResumer` staged the rollback, and `CatchUp` requested an incremental transfer in the same tick. The rollback was applied first, so that
  transfer passed for a whole copy. The write inside the gap was dropped, and no range was missing.
- **Fix:** an incremental transfer never initializes a replica (`IncomingCatchUp`).
- **Cost:** one more transfer request in that race. No format or protocol changes.
- **Test:** `RestartGapTest.keepsUndecidedWriteOfImageWhoseRollbackIsDetectedLate`.
