# A client with the previous map refused the keys of a new home permanently

- **Found by** an independent tester (a model).
- **How it showed:** just after a site was added, 5 of 6 Redis ports answered the key's own writer with `UNKNOWN_HOME`.
- **Cause:** the engine judged the home by its own map, which is up to 30 s old when it is idle. It also passed on `UNKNOWN_HOME` and
  `UNKNOWN_KEYSPACE` from a single node with an old map.
- **Fix:** `StaleStatePolicy` reports `UNKNOWN_HOME` only after an available node has confirmed the map, and never if the session has seen a
  newer one. A node's refusal that the engine's map or the session contradicts is retried as `NOT_REPLICA`.
- **Cost:** a wrong home takes a ping to refuse. With no available node, it gets `NOT_REPLICA` at the timeout.
- **Test:** `StaleStateTest`.
