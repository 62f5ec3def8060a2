# An old disk and reused cluster time lost acknowledged writes

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a node restarted from an old volume, and all reachable nodes with clocks 22 s behind. 20 writes were lost at all replicas, although their other holder returned intact.
- **Cause:** the stream resumed with a gap that ends at the present, and the present was below the lost writes. Their holder took them for aborted.
- **Fix:** the [batch counter](l2_image_and_wipe.md) exposes the old volume, whose stream then stands still until all members have answered. It also has the
  cluster time, above which the node resumes. That bounds the lost positions and the fence promises of the earlier process.
- **Cost:** that of the counter.
- **Tests:** `OldVolumeTest.refusesAndRestoresLostWriteAfterClusterTimeIsReused`, `ShardLossTest.continuesAboveTheTimeOfWipedDisksWhoseHostsHaveRecordedIt`.

## An image of the whole machine

The image has an old counter too. Without a reboot it is [detected](w2_old_disk_merged_token.md#what-the-evidence-detects) (`MachineImageTest.refusesAndRestoresLostWriteAfterClusterTimeIsReused`).
After a reboot the stream still resumes with a gap that ends too low. Waiting for all members closed that, but [was undone](reboot_beside_failed_node_stops_writes.md).

- **Fixed: the loss.** The holder sees a gap that names it as unanswered, and that ends below what it had received before it knew of that gap (`ForkDetector`). It discards its watermarks, keeps its rows and writes, copies the shard, and
  offers them as a remounted volume does. This needs the log record `ReplicaReset`, and so feature level 3. Test: `RestartGapTest.regainsWriteAboveTheGapOfAnImageAfterClusterTimeIsReused`.
- **A wrong first version** also took a gap from a run that the origin had lost for a fork, and reset two members at once (3 of 1,000 seeds of `HIDDEN_ROLLBACK`). It did the same for the gap on a remounted volume. Two members that
  both have a real fork still count as two lost copies, and the shard waits for `accept-loss`.
- **Fixed: two windows of that loss,** found by reading. The holder kept in memory that it had passed a gap before the frontier announced it, so a restart before the first status hid the fork. It also kept nothing for a
  shard that only a newer map had. The evidence is now part of the durable state (`UnseenGaps`), for every replica from which the shard may descend. Checkpoints have one more record type, at feature level 3. Test: `ReusedTimeTest`, which lost writes in both cases.
- **Fixed: the stale read.** A token's [stamp](w2_old_disk_merged_token.md#stamps) has its time origin. One from before the restart that covers any position of the origin above its disk is refused the shard, even above the gap.
  The gap stays in the table until the peers have copied the holder's offer. Cost: that of the stamps. A session that ran on while cut-off nodes restarted from their clocks can be refused too, until the gap closes.
  Tests: `ReusedTimeTest.refusesTokenOfTheReusedTimeUntilThePeersHaveTheLostWrites`, `servesEarlierTokenAfterAPowerLossFromWhichOneNodeDoesNotReturn`.
- **Not covered:** a token without a stamp, and the limits of the [fix for other time origins](later_time_origin_reads_stale.md).
