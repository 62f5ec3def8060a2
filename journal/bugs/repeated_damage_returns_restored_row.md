# A row of a cancelled restore returns at one replica after repeated damage (open)

- **Found by:** the simulator (`RESTORES`, seeds 800155 and 800211 at 1bf97f39; the first also at 354e3515). It was not shown on node processes.
- **Symptom:** one replica had a restored row that the other two lacked, until anti-entropy copied it. The oracle saw no stale read, but a session could read that row and then miss it at another replica.
- **What the traces show:** only that replica had ingested the row. Its block was damaged and the range repaired, so the cancellation's exchange did not send it. The same range was damaged again later, and the row was present after that repair.
- **Cause, inferred:** the first repair removed the row, the second damage exposed it, and the second repair kept it.
- **No fix was attempted.** The inference was not checked, nor whether the real store can expose a row whose block was damaged before.
- **Test:** `OpenBugSeedTest.isExpectedToFailToKeepReplicasEqualAfterACancelledRestoreAndRepeatedDamage`.
