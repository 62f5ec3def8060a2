# A transaction drops a dependency on another partition with the same hash

- **Found by** an independent tester (a model): a reader of a counter missed its writer's earlier `SET`.
- **Cause:** a decision omits the dots of the writes that it replaces, and recognized them by locator and digest, which do not cover the whole partition key.
- **Fix:** it omits a dot only if the leader has that write, with the same key.
- **Test:** `TransactionServiceTest.keepsADependencyOnAnotherPartitionWithTheSameHash`.
- **Cost:** a result keeps the dot of an overwritten write that its leader lacks.
