# A transaction with a receipt waited for a failed leader until its timeout

Found by the simulator (`--scenario ROUTINE_FAILURES --nodes 1008 --first-seed 1`).

**Cause** No transaction was hedged, and one with a receipt was not preceded by a ping either. An idle client that had missed the leader's failure waited for the connection's timeout.

**Fix** A transaction that only reads is hedged, and so is one with a receipt at feature level 6. Attempts now overlap, so:

- all attempts in flight have the same call start and context;
- a failure is reported after the latest deadline of any attempt, which also becomes the session's version floor;
- a node refuses an attempt if its receipt has expired since the call's start, even if an earlier call stored it. Otherwise the slower attempt could run after the faster one had replayed that receipt.

Below level 6 nothing stops an attempt that arrives after its receipt has been deleted, so writes are not hedged there.

**Tests** `TransactionFailoverTest`, `LateAttemptTest.refusesAHedgeAfterTheReceiptThatItsCallReplayedHasExpired`.

**Cost** Hedges add up to 5% of a client's operations while nodes answer. A first call can return a replayed outcome without any failure.
