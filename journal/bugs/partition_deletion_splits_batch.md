# A transaction that deleted a partition split a concurrent batch

- **Found by** an independent tester (a model), in the simulator.
- **How it showed:** a batch of two fields was delayed. One of them got a newer put, and a transaction deleted the partition. The batch was acknowledged, and only its other field appeared.
- **Cause:** the [guard](../guards.md) ignored whether a field that the decision does not name wins over the partition tombstone.
- **Fix:** each put of a field is compared with the tombstone too (`Guard.compareItem`). The bases in a guard now come from the rows before the cycle, so none is a raised version.
- **Tests:** `GuardTest.refusesABatchThatWouldHalfSurviveATransactionThatDeletesItsPartition`, and `RaceSeedTest`.
- **Cost:** such a batch gets `WRITE_CONFLICT` and takes a new version.
