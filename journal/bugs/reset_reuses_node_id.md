# `reset-control` reuses the id of a node that an abandoned map added, and that node then never stops

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. No fix has been tried yet.
- **Trigger:** 7 sites. While the two non-voters are down, `add-node site1` is committed and site1/1 starts. All other nodes are killed, the
  non-voters return, and the operator runs `reset-control --force`. The voters return, and the operator runs `add-node site7`. The host of site1/1
  then returns.
- **Expected:** site7/1 gets a new id, and site1/1 stops with the error about an abandoned map.
- **Got:** **site1/1 and site7/1 both have id 7.** site1/1 is still running 28 s after its start, with no error. Writes at site7/1 still succeed.
- **Runs:** 2 of 2. Control (the non-voters stay up until they have the map): 0 of 1; the ids are 7 and 8.
- **Cause:** `Resets.createFirstMap` (Resets.java:32) skips ids only for a map of 0.1.0. Otherwise it takes `nextNodeId` from the newest *reachable*
  map, which cannot know the ids of an abandoned one. From reading, peers send the new map to the address that their own map has for id 7, so site1/1
  does not get it, and indexes are reused in the same way.
- **Fix to try:** always skip a block of ids and indexes at a reset, as for epochs.
- **Test:** `testing/known-bugs/run reset_reuses_node_id`, which is expected to fail.
