# A read of a partition fails after many of its items have expired

- **Found by** an independent tester (a model): with 3,000 expired items, a read-only transaction was refused.
- **Cause:** it wrote a tombstone for each, which exceeded a batch.
- **Fix:** [One time decides an expiry](../one-expiry-time.md), so no tombstone is needed.
- **Test:** `TransactionEvaluatorTest.readsMoreExpiredItemsThanABatchHolds`.
- **Cost:** none.
