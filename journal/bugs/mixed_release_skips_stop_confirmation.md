# During a rolling upgrade, the successor of a removed node did not wait for `confirm-stopped`

- **Found by:** an independent tester (a model), on node processes, in the check of [the fix for removed nodes](w6b_removed_node_serves_site_session.md).
- **How it showed:** while three of six nodes ran commit c407f588, the only node of a site was cut off and replaced as dead. Its successor answered a write at once, and the old node then read the older value.
- **Cause:** an old node forwards the map without the section that lists the uninformed registrars.
- **Fix:** the old node does forward the terms, whatever their site ids. The uninformed members of a term are now encoded as a further term, of a site that does not exist. A first fix had inferred them from
  the presence of a term, which missed later terms and majorities with nodes that are still in the map.
- **What remains:** a leader of the old release drops the term, as that release always did, and its map is the same as after an orderly removal. A successor cannot wait in both cases, because that leader
  has no `confirm-stopped`. A successor that runs the old release does not wait either. In these cases a node must be stopped before it is removed as dead, as the old release requires.
- **Cost:** none measured.
- **Tests:** `MapSectionTest`. `SiteSessionTest.isExpectedToFailToAwaitARemovedNodeIfALeaderOfFeatureLevel2HasDroppedItsTerm` shows what remains.
- **Since feature level 5:** what remained cannot occur, because a node of feature level 2 can no longer join a cluster. Its test was deleted.
