# A transaction with a receipt waited for a failed leader until its timeout

Found by the simulator (`--scenario ROUTINE_FAILURES --nodes 1008 --first-seed 1`).

**Cause** No transaction is hedged, and one that could be repeated was not preceded by a ping either. An idle client that had missed the leader's failure waited for the connection's timeout.

**Fix** Every transaction waits for a ping if its node may have failed unnoticed, as those without a receipt already did. Meanwhile the client learns the live set, and selects the next leader.

**Tried first** Hedging, which [was undone](hedged_calls_fail_at_failover.md). These rules for overlapping attempts remain from it:

- all attempts in flight have the same call start and context;
- a failure is reported after the latest deadline of any attempt, which also becomes the session's version floor;
- a node refuses an attempt if its receipt has expired since the call's start, even if an earlier call stored it. Otherwise the slower attempt could run after the faster one had replayed that receipt.

**Tests** `TransactionFailoverTest.avoidsALeaderThatHasFailedWhileTheClientWasIdle`, where the call took 2.2 s without the fix, and `LateAttemptTest.refusesAHedgeAfterTheReceiptThatItsCallReplayedHasExpired`.

**Cost** After a client has been idle for about 2 s, its first transaction at each leader takes one more round trip, now also if it has a receipt or only reads.
