# A transaction that deletes a partition splits a concurrent batch

- **Open.** Found by an independent tester (a model), in the simulator. It has not been tried on node processes.
- **How it showed:** a batch of two fields is delayed. One of them gets a newer put, and a transaction deletes the partition. The batch is acknowledged, and only its other field appears.
- **Cause:** the [guard](../guards.md) ignores whether a field that the decision does not name wins over the partition tombstone.
- **Fix to try:** count that outcome in `Guard.compareWrite`.
- **Test:** `GuardTest.isExpectedToFailToKeepABatchWholeBesideATransactionThatDeletesItsPartition`.
