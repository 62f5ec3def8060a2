# Transactions without a receipt failed as indeterminate in a rolling restart

Found by an independent tester (a model).

**How it showed** During `rolling-restart` of three sites, 9 of 3,456 calls of `addToCounter` failed with `the client left site s1 (the write may still appear)`. A second run also had closed and reset connections.

**Causes**

1. A client that rebinds closed its connections to the site that it left, although the stopping node was finishing its decisions.
2. The node closed its connections 500 ms after its last request in progress could have begun, while clients still sent it transactions by a live set of up to 1.75 s ago.
3. The stopping leader forwarded new requests, whose election could end its leadership before its own decisions had committed. This one was found by reading.

**Fix** A rebind keeps each connection that has an attempt which cannot be repeated. A node that has handled transactions stays for 3 s, and for 1 s after the last one (`DrainTimer`).
It refuses new transactions until its own have ended, and forwards them afterwards. The Redis port uses the same client engine.

A message that tells each client which requests have not run would need no timer. It was not built, because it changes the wire format and does not help clients of release 0.4.0.

**Tests** `TransactionFailoverTest`, `DrainTimerTest`, `TransactionServiceTest.causesNoElectionWhileItFinishesItsDecisions`, and transactions in `RollingRestartTest.failsNoRequest`.

**Cost** The graceful stop of such a node takes at least 3 s instead of 0.5 s. Clients of release 0.4.0 keep the first cause.

The hedging of calls with a receipt [was undone](hedged_calls_fail_at_failover.md).
