# A transaction's read of a partition counts all deletes since a replica failed (open)

- **Found by:** a reader of the code (a model).
- **Trigger:** A replica is down while over 10,000 items of one partition are deleted.
- **Effect:** Scripts, `WATCH` and other reads of the whole partition get `BATCH_TOO_LARGE` until it returns. The limit should count only the deletes of the last minutes.
- **Cause:** The leader skips a tombstone only below the position that all replicas have settled, because a result is raised only to that position (V2).
- **Considered:** Skipping later tombstones too. The leader would have to read again each key that the transaction writes, and the partition's digest would miss a put and delete.
- **Test:** `HashSweepTest.isExpectedToFailToIgnoreOldTombstonesWhileReplicaIsDown`.
