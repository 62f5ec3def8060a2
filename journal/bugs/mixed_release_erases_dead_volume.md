# During a rolling upgrade, a node that was removed as dead still erased the last copies

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** One of five nodes still ran commit c407f588. Two others were replaced with `--force`, and started again with their volumes. Both deleted
  their rows, and 33 acknowledged writes were lost.
- **Cause:** [The earlier fix](force_removed_volume_is_erased.md) lists dead nodes in a section of the map. The older release skips that section, and forwards
  or commits the map without it, under the same epoch. The absence of an entry was taken for a completed handover.
- **Fix:** A node adds its own entry before it logs such a map (`DeadNodeList`): if it is a `DEAD` member anywhere, or if its last map was below feature level 3
  and it has lost all shards without having been seen to leave them. The entry is then in its log, so replay, `LostWriteReturner` and the deletion rule are unchanged.
- **Cost:** Below level 3, a node that is removed in good order but misses the last maps keeps its rows, on a volume that is retired anyway.
- **A second case, from reading:** A node that died while it was `LEAVING` deleted its rows if the stripped map still listed it, or still had it in another shard. A live member is dropped only
  after it has sealed its stream, which proves that the others have its writes. Below level 3, a node that loses a replica whose stream it has not sealed therefore adds its entry too,
  and keeps it until it joins a shard. An old disk of a live node looks the same, and keeps the rows of that shard.
- **A third case, in the simulator:** That rule exempted every replica whose own stream was not open. A replica that recovers from a wiped disk while a peer is down stays in that phase, and acknowledges
  writes. The rule now exempts only a replica without a copy.
- **The older release** itself deletes its rows, as it always did, so a removed node must be upgraded before it starts again.
- **Test:** `DeadNodeListTest`.
- **Since feature level 5:** `DeadNodeList` and its test were deleted, because a node of feature level 2 can no longer join a cluster.
