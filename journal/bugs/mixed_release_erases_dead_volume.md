# During a rolling upgrade, a node that was removed as dead still erased the last copies

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** One of five nodes still ran commit c407f588. Two others were replaced with `--force`, and started again with their volumes. Both deleted
  their rows, and 33 acknowledged writes were lost.
- **Cause:** [The earlier fix](force_removed_volume_is_erased.md) lists dead nodes in a section of the map. The older release skips that section, and forwards
  or commits the map without it, under the same epoch. The absence of an entry was taken for a completed handover.
- **Fix:** A node adds its own entry before it logs such a map (`DeadNodeList`): if it is a `DEAD` member anywhere, or if its last map was below feature level 3
  and it has lost all shards without having been seen to leave them. The entry is then in its log, so replay, `LostWriteReturner` and the deletion rule are unchanged.
- **Cost:** Below level 3, a node that is removed in good order but misses the last maps keeps its rows, on a volume that is retired anyway.
- **What remains:** A node that was `LEAVING` all its shards when it died deletes its rows if it gets a stripped map that has it in no shard but still lists it.
  A live node in that state may join again, and must not bring old rows. This needs a node of the older release, and was not reproduced.
- **Test:** `DeadNodeListTest`.
