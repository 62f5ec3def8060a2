# Continuous plain writes starve a transaction of several keys (open)

- **Found by:** the author of the [guards](../guards.md#what-remains) (a model), by reasoning, and then scripted.
- **Symptom:** one site sends 100 batches of two keys a second, and the leader's site 100 puts of one of them. Most transactions that write both keys get `REPLICA_BEHIND` after 2 s. There is no fault.
- **Cause:** in each round, a member reports a batch in flight that would win at only one of the keys.
- **Not attempted:** keeping the guard between rounds, so that later batches are refused instead. It would change the protocol.
- **Test:** `TransactionRefusalTest.isExpectedToFailToCommitSeveralKeysBesideContinuousBatchesAndPuts`.

## Two related causes

The simulator found these at 354e3515. Neither needs a fault in the shard.

- **Values that expire within the frontier's lag** (`LONG_OUTAGE` seed 40126). A transaction that replaces an expired value waits until the frontier has reached that expiry. If plain writes keep storing such values, each evaluation finds a later one.
  Test: `TransactionExpiryTest.isExpectedToFailToRunATransactionOnAKeyWhoseValuesExpireWithinTheFrontiersLag`.
- **Slow cycles** (`LONG_OUTAGE` seed 700067, `SLOW_NODES` seed 40228). A partition runs one cycle at a time, and a concurrent plain write of any key that a cycle has read repeats all of its transactions. With cycles of 0.4 to 1 s, the queue outlasts the wait of 2 s. It has no test of its own.
