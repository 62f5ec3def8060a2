# A write to a dead replica fails although lagging replicas could take it

Found by the simulator (`LONG_OUTAGE` seed 3 at 497fd4c5).

**How it showed** A put failed as indeterminate with `no replica of key k/p26 is reachable` after 353 ms, while three of four replicas took other clients' writes.

**Cause** No replica was in the live set, because the running ones lagged. The client's only connection was a stale one to the dead replica. It connected to the others only when that attempt was overdue,
by which time the 200 ms for probes had passed, and so it failed the put in the same instant.

**Fix tried** Before an attempt at a node outside the live set, `Router.routeAttempt` also opened the connections to the other replicas. That passed the test below, but
`LaggardTest.commitsWritesWhileALaggardAndItsOnlyPeerCatchUp` and `FeedTest.expiresACursorThatHasPassedTheWritesThatAForkReturns` then failed; their causes were not traced.

**Fix** It does so only for a write, and only if `NodeLink.mayHaveFailedUnnoticed`. That costs a ping to each other replica.

**Test** `OutageTest.reachesALaggingReplicaAfterAnAttemptOnAStaleLinkToADeadOne`.
