# Two returning replicas never searched for a relay

- **Status:** fixed.
- **Found by:** the simulator (seeds 56087123 and 56424469 at c407f588). It was not shown on node processes.
- **How it showed:** Two replicas returned as their peers failed, and the link between them was down. Other nodes reached both, but their shard refused
  writes with `NOT_ENOUGH_REPLICAS` until that link or a peer returned.
- **Cause:** A node probes relays only for a peer that is known to run, and it took that from the nodes that bound the frontier. A node whose replicas the
  frontier has all passed was not among them, so neither end searched.
- **Fix:** Such a node reports itself as stopped, without bounding the frontier, and the router probes all reporting or stopped nodes.
- **Cost:** No new message or field. A node of c407f588 does not report itself in that way. Speed was not measured.
- **Test:** `PassedReplicaTest.findsARelayIfTheLinkBetweenThemHasFailed`.
