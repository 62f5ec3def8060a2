# A committed write stays hidden if all nodes restart and none has a running peer

- **State:** open. No session that depends on the write reads an older value.
- **Found by:** an independent reviewer (a model), in seed 2334 of `VOLUME_FAULTS` at 5bb1cdc9. It was not shown on node processes.
- **How it showed:** All nodes lost power just after a write and its dependency were acknowledged. Two groups stayed down, and every shard had one
  running replica. 20 s later a new session still read the older value. Such a write is promised to be visible within about 3 s.
- **Cause:** A node that hears no peer gets no cluster time and does not verify its disk. If that holds for every node, the frontier stays below
  the dependency.
- **Not tried:** Start the time from the wall clocks of nodes that share no shard. That makes a reuse of cluster time more likely.
- **Test:** `SoleSurvivorVisibilityTest.isExpectedToFailToShowTheWriteIfNoRunningNodeHasARunningPeer`.
