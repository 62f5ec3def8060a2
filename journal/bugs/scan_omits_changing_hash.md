# SCAN, KEYS, EXISTS and TYPE missed a hash that always had a field

- **Found by:** an independent tester (a model).
- **Symptom:** Beside `MULTI; HSET new; HDEL old; EXEC`, the key was sometimes reported absent.
- **Cause:** The search for a first item continued over several pages, each its own snapshot.
- **Fix:** The replica searches within one snapshot (`ScanMode.FIRST_FIELD`), and discards the tombstones that it passes. See [the rule](../partition-mask.md).
- **Test:** `PartitionMaskReadTest.findsFirstFieldOfChangingHashBehindTombstones`.
- **Cost:** One request reads all leading tombstones. `listPartitions` of a 0.4.0 client still pages.
