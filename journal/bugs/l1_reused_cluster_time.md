# An old disk and reused cluster time lost acknowledged writes

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a node restarted from an old volume, and all reachable nodes with clocks 22 s behind. 20 writes were lost at all replicas, although their other holder returned intact.
- **Cause:** the stream resumed with a gap that ends at the present, and the present was below the lost writes. Their holder took them for aborted.
- **Fix:** the [batch counter](l2_image_and_wipe.md) exposes the old volume, whose stream then stands still until all members have answered. It also has the
  cluster time, above which the node resumes. That bounds the lost positions and the fence promises of the earlier process.
- **Cost:** that of the counter.
- **Tests:** `OldVolumeTest.refusesAndRestoresLostWriteAfterClusterTimeIsReused`, `ShardLossTest.continuesAboveTheTimeOfWipedDisksWhoseHostsHaveRecordedIt`.

## An image of the whole machine

The image has an old counter too. It is now [detected, or its stream waits for all members](w2_old_disk_merged_token.md#an-image-of-the-whole-machine), so no gap ends too low.
Test: `MachineImageTest.refusesAndRestoresLostWriteAfterClusterTimeIsReused`.

The rest applies where the node has [no evidence](w2_old_disk_merged_token.md#what-the-evidence-detects), as after a snapshot that includes memory, and the process then restarts.

- **Fixed: the loss.** The holder sees a gap that names it as unanswered, and that ends below what it had received before it knew of that gap (`ForkDetector`). It discards its watermarks, keeps its rows and writes, copies the shard, and
  offers them as a remounted volume does. This needs the log record `ReplicaReset`, and so feature level 3. Test: `RestartGapTest.regainsWriteAboveTheGapOfAnImageAfterClusterTimeIsReused`.
- **A wrong first version** also took a gap from a run that the origin had lost for a fork, and reset two members at once (3 of 1,000 seeds of `HIDDEN_ROLLBACK`). It did the same for the gap on a remounted volume. Two members that
  both have a real fork still count as two lost copies, and the shard waits for `accept-loss`.
- **Two windows of that loss remain there.** The holder keeps the evidence in memory between learning of the gap from the frontier and the first status of a member, so a restart in between hides the fork. It also misses a fork in a shard that was split meanwhile, if the frontier's news comes first.
- **So does the stale read,** until the holder has returned and offered its rows.
