# The cache's refreshes used up `setMaxOperations`

- **Found by** an independent tester (a model).
- **How it showed:** with a limit of 100 and 50 blocking callers, 7% of the gets and 23% of the puts failed with `OVERLOADED`.
- **Cause:** the limit applied to all requests of the engine: refreshes, compactions, and each key of a multi-get or batch.
- **Fix:** each call of the application counts once. The requests that calls fan out to have a quota of their own, and the size of the
  cache bounds its refreshes.
- **Cost:** a low limit no longer bounds the keys of multi-gets in flight below 65,536.
- **Test:** `CacheAdmissionTest.doesNotCountRefreshesAgainstTheOperationLimit`, `OverloadTest.countsEachMultiGetAndBatchAsOneOperation`.
