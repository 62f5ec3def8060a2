# The repetition of a `MULTI` that refills a hash erased a later increment

- **Found by:** an independent tester (a model), on node processes. No release had this bug.
- **Symptom:** A block replaced the last field of an expiring hash, and another session's `HINCRBY` returned 9. After the block's repetition, the field was 10.
- **Cause:** The first attempt was a transaction, whose results have old timestamps. The repetition found no expiry, and was a batch at the call's time.
- **Fix:** [The dry run decides](../repeated-calls.md#batch-or-transaction) for all attempts. Unless it was a batch, the repetition writes nothing.
- **Cost:** Without `SESSION PREPARE`, as in the packages of 0.4.0, a repeated block with an `HDEL` before an `HSET` is indeterminate.
- **Test:** `CallTimeTest.repeatsARefillOnlyIfAllAttemptsAreBatches`.
