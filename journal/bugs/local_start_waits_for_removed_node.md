# After a removal with --no-wait, 'cluster start' waited for the removed node

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** after `topology drain-site --no-wait`, `cluster stop` and `cluster start`, the command did not return although all remaining nodes served.
- **Cause:** only a command that follows a change records its maps in the cluster's directory, and a node outside the map is never ready.
- **Fix:** while it waits, `ReadinessProbe` fetches newer maps from the nodes, and drops the nodes that they lack. The newest map is recorded, so the node is not started again. `cluster heal` uses the same code.
- **Cost:** one more request for each poll.
- **Test:** `TopologyCommandsTest.waitsForNoNodeThatAnUnfollowedChangeHasRemoved`.
