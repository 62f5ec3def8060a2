# The Redis port answered a GET with "internal error" after a node was removed

- **Found by** an independent tester (a model).
- **How it showed:** `IllegalArgumentException: nodeId=1 is not in the map`, for the first command at a node that had been cut off.
- **Cause:** the port's own node answers a ping, and the request for the map that follows, within the call. So the map changed in the middle
  of loops over its members, in `Router` and `Binding`.
- **Fix:** a fetched map is installed at the start of the next tick. A write that was queued under an older map also skips removed members
  when it estimates its latency.
- **Cost:** a client adopts a map up to 10 ms later.
- **Test:** `StaleStateTest.routesAReadWhileItsOwnNodeSuppliesAMapWithoutAnotherReplica`.
