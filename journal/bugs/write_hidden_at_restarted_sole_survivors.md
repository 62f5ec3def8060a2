# A committed write stayed hidden if all nodes restarted and none had a running peer

- **Status:** fixed. No session that depended on the write read an older value.
- **Found by:** an independent reviewer (a model), in seed 2334 of `VOLUME_FAULTS` at 5bb1cdc9. It was not shown on node processes.
- **How it showed:** All nodes lost power just after a write and its dependency were acknowledged. Two groups stayed down, and every shard had one
  running replica. 20 s later a new session still read the older value, and absent keys were refused.
- **Cause:** Two waits that nothing ended. Cluster time started only from a quorum of a node's peers. And a node without peers verifies its disk by a
  recent frontier, which advanced only with the report of a verified node.
- **Fix:** An aggregator that hears a quorum of the cluster's failure groups, but no quorum of its peers, starts the time from the wall clocks of the other
  aggregators. While no node reports, an unverified node reports the time alone, as a node without replicas would. Every origin then keeps its limit as a cap.
- **Cost:** No new message or record. Such a start is above the node's own log and batch counter only, so with clocks that are behind it can
  [reuse a time](l1_reused_cluster_time.md) that only the missing nodes have logged. A sole survivor that took its time from the peers of another shard had that risk already.
- **Test:** `SoleSurvivorVisibilityTest.showsTheWriteIfNoRunningNodeHasARunningPeer`, within 3 s of the start.
