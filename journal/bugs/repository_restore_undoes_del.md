# A repository restore undid a DEL of a hash

- **Found by:** an independent tester (a model).
- **Symptom:** The fields that were ingested after a `DEL` returned.
- **Cause:** Only an import's write path consulted the old partition tombstone.
- **Fix:** Every read applies the new one, whichever way a row has arrived, and it is not purged while it masks a row. See [the rule](../partition-mask.md).
- **Test:** `HashSweepTest.keepsPartitionTombstoneUntilItsFieldsAndExpiryAreSwept`, `ExpiryPurgerTest.keepsPartitionTombstoneUntilItsFieldsAreSwept`.
- **Cost:** None; `DEL` no longer waits for imports.
