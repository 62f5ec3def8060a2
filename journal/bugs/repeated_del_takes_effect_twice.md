# A repeated DEL deleted a later transaction's field

- **Found by:** an independent tester (a model).
- **Symptom:** The repetition of `DEL` under `AT` deleted a field that `HINCRBY` had created after the first attempt.
- **Cause:** The repetition scanned again, and the result's timestamp was a minute old.
- **Fix:** A result follows the partition tombstone, which has the same version in both attempts. See [the rule](../partition-mask.md).
- **Test:** `PartitionMaskTest.baseIsAtLeastEveryMaskedVersion`, `EmptiedHashTest.repeatedDeletionSparesLaterResult`.
- **Cost:** None.
