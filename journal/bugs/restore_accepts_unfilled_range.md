# `restore --lost-shards` gave up a damaged range that the backup had

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** The restore ran while two wiped replicas still copied from a survivor with one bad block. It exited 0, and 44 of 2,000 keys were absent.
- **Cause:** A range is reported as lost only after the copies end. The restore had skipped its items by then, and its acceptance covered the range too.
- **Fix:** The restore waits until no replica is copying (`copying` in a node's diagnostics) before it reads the extent of the loss.
- **Cost:** The restore no longer overlaps with the copy.
- **Test:** `LostShardRestoreTest.fillsADamagedRangeThatIsFoundOnlyAtTheEndOfACopy`.
