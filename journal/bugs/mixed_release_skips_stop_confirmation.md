# During a rolling upgrade, the successor of a removed node did not wait for `confirm-stopped`

- **Found by:** an independent tester (a model), on node processes, in the check of [the fix for removed nodes](w6b_removed_node_serves_site_session.md).
- **How it showed:** while three of six nodes ran commit c407f588, the only node of a site was cut off and replaced as dead. Its successor answered a write at once, and the old node then read the older value.
- **Cause:** an old node forwards the map without the section that lists the uninformed registrars.
- **Fix:** the old node does forward the terms. A site's first term stays in the map after most of its members have left only while they are unconfirmed, so the term itself now counts as that evidence.
- **What remains:** a leader of the old release drops the term, as that release always did. The evidence is also missing for a later term, or if the silent majority includes nodes that are still in the map.
  Until all nodes are upgraded, a node must therefore be stopped before it is removed as dead, as the old release requires.
- **Cost:** none measured.
- **Test:** `ChangeStepperTest.keepsTheTermOfADeadSoleRegistrarUntilItsStopIsConfirmed`.
