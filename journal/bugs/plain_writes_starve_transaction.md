# Continuous plain writes starve a transaction of several keys (open)

- **Found by:** the author of the [guards](../guards.md#what-remains) (a model), by reasoning, and then scripted.
- **Symptom:** one site sends 100 batches of two keys a second, and the leader's site 100 puts of one of them. Most transactions that write both keys get `REPLICA_BEHIND` after 2 s. There is no fault.
- **Cause:** in each round, a member reports a batch in flight that would win at only one of the keys.
- **Not attempted:** keeping the guard between rounds, so that later batches are refused instead. It would change the protocol.
- **Test:** `TransactionRefusalTest.isExpectedToFailToCommitSeveralKeysBesideContinuousBatchesAndPuts`.
