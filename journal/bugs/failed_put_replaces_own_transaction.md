# A session's failed put replaces its own later compare-and-set

- **Found by** an independent tester (a model): after a client was cut off, its failed put of "cancelled" arrived late, and replaced its own "paid" in 20 of 20 keys.
- **Cause:** a result kept the timestamp of its base, which is below that of the failed put.
- **Fix:** from feature level 6, a transaction carries its session's version floor, and its results are raised above it (V5). A [guard](../guards.md) keeps every write between the base and the result from being acknowledged, so none is overwritten unseen.
- **Tests:** `GuardTest.ordersATransactionAfterItsSessionsFailedPut`, `ordersATransactionAfterAFailedPutThatACrashedOriginHasLogged` and `raisesNoResultAboveAnUnseenPutThatIsAcknowledged`, and the simulator's `TransactionChecker`.
- **Cost:** for 42 s after a failed write, the session's transactions wait for the farthest replica's vote. Clients of 0.4.0 send no floor, and keep the old order.
