# A transaction cannot delete a hash with over about 1,000 fields (open)

- **Found by:** an independent tester (a model).
- **Symptom:** `MULTI; DEL; HSET; EXPIRE; EXEC`, or a script with `DEL`, gets `BATCH_TOO_LARGE` for a hash of 1,100 fields. Nothing is written. A separate `DEL` works.
- **Cause:** `PartitionBuffer.deletePartition` writes a tombstone for each field beside the partition tombstone, and a result has at most 1,024 items.
- **Not attempted:** writing only the partition tombstone. It masks lower versions, and each result takes the timestamp of its own base, so that needs a new rule for [the versions of results](../guards.md).
- **Test:** `WideHashTest.isExpectedToFailToDeleteOver1024FieldsInATransaction`.
