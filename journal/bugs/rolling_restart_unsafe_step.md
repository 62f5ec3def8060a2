# `rolling-restart` stopped the node that relayed a failed link

- **Found by:** an independent tester (a model).
- **How it showed:** With the link between two of three sites down, it restarted the third, and about 600 requests failed.
- **Cause:** The check counted the serving replicas, and ignored whether they reach each other, and whether they keep a quorum of
  failure groups.
- **Fix:** A node's status lists the relay of each peer whose link has failed. `StopCheck` refuses to stop a relay unless another
  eligible node, or its site, has direct links to both ends. It also refuses a step that ends the quorum. Nodes of earlier
  releases report no relays, so the restart that upgrades them lacks the first rule.
- **Cost:** Each check asks all nodes, not only the peers. A step is refused if the sites of all other relays share no shard with
  those of the ends, since nothing tests their links.
- **Test:** `StopCheckTest`, `RollingRestartTest.stopsNoNodeThatRelaysAFailedLink`.
