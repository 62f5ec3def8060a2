# `reset-control` reused the id of a node that an abandoned map had added

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** a node was added while the non-voters were down, and they then reset the control plane. The next added node got the same id, and the first one never stopped.
- **Cause:** the reset took the next id and indexes from the newest reachable map, which cannot know those of an abandoned one.
- **Fix:** every reset skips 4,096 ids and 1,000 indexes of each site.
- **A second fault:** for a cluster whose reachable nodes had never seen a change, the command always answered that the control plane works. It now resets unless a majority of the first voters answers.
- **Cost:** a cluster has 65,536 ids in its lifetime, so it can add no node after 16 resets. Two resets from the same map, by nodes that never hear of each other, still skip to the same id.
- **Tests:** `ResetsTest.reusesNoIdOrIndexOfAnAbandonedGrowth`, `ControlPlaneTest.resetsAnUnchangedClusterOnlyWithoutAMajorityOfItsFounders`.
