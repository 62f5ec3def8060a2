# A merged token read stale data after an old disk

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** the origin of a write restarted from an old volume while the other holder was down. The writer's token was refused, but read the older value once it was merged with a newer token.
- **Cause:** the stream continued past a gap. Only a limit inside the gap shows that a token depends on it, and a union keeps the higher limit.
- **Fix:** the [batch counter](l2_image_and_wipe.md) exposes the old volume, so its stream does not continue, and no token is past the lost write.
- **Cost:** that of the counter.
- **Test:** `OldVolumeTest.refusesTokenOfLostPeriodAfterUnionWithNewerToken`.

## An image of the whole machine

The image has an old counter too. The same holds for [L1](l1_reused_cluster_time.md), [L2](l2_image_and_wipe.md) and [W3](w3_old_disk_lost_requirement.md).

- **Fixed without a reboot:** a copy of the counter in `/dev/shm` (`VolatileCounterFile`). It outlives the process and is in no image of a disk.
- **Cost:** one write of 4 KiB to memory for each log batch; not measured.
- **Tests:** `MachineImageTest`, `BatchCounterFileTest`.
- **Fixed with a reboot:** [stamps](#stamps). Keeping the streams closed until every member had answered [stopped all writes](reboot_beside_failed_node_stops_writes.md) and was undone.

### What the evidence detects

| restore of the volume and `started` | the node sees | result |
| --- | --- | --- |
| files copied back, in place or not, with no reboot | the copy in memory is ahead | a proven rollback: it counts as a lost disk |
| a block or file system snapshot, with no reboot | the same | the same |
| either with a reboot, on another host, or in a container with a new `/dev/shm` | no copy, as after any reboot | only a peer exposes it; the gap protects the tokens of the lost period |
| a snapshot that includes memory | nothing | the same |
| the node stops, is imaged, runs on another host, and the image returns to the first, which has not rebooted | nothing | the same |

In the last two, every bit that the node can read equals that of an execution in which it was only paused or stopped, which must stay writable.
The boot id with the file's inode number and birth time was rejected: it misses a copy in place, and a snapshot that is rolled back without a reboot.

### Stamps

The shard has the members O, B and C.

1. All lose power at t, and B never returns.
2. C stops at t, and O is imaged. O and B acknowledge w, and stop. O starts from the image, and the clocks read as in 1.

O and C have the same state and inputs. If they write in 1, they assign the same positions in 2, and a token that covers w by its limits equals one that 1 issues later. So no rule is both exact and writable unless tokens say more.

- **Fix:** every reply has a **stamp**: the node's time origin, and the end of the last open gap that it knows. A union of contexts with different stamps keeps the limits of each (`Provenance`). A node checks each against its
  gaps, and drops it once its frontier covers it, since it then knows every gap below (`ContextStamper`). The stamp is encoded as caps that have no effect, so it needs no wire version or feature level; the decoder of c407f588 read 12 such contexts unchanged.
- **Cost:** 7 bytes in a request, reply and token one day after the time origin, and 2 to 10 more beside dots or an open gap. About 70 more after a merge of different stamps, until the next reply. In 500 seeds of the default mix, the median token grew from 39 to 44 bytes.
  Each request copies its context twice; the speed was not measured. A merge of over 16 stamps, or one that a token cannot hold, is refused every shard with an open gap.
- **Tests:** `RestartGapTest.refusesMergedTokenWhoseFrontierNoRunningNodeKnows`, `servesMergedTokensFromBeforeDuringAndAfterTheRebootOfAnIntactDisk`, `ProvenanceTest`.
- **Clients of c407f588** drop the stamp, and merge as before. From feature level 5 a missing stamp counts as the oldest one, so their sessions, and the readers of their writes, are refused the shards with an open gap that they have passed (`UndetectedImageTest`).
  That first failed six tests. Two showed that nodes issued contexts without a stamp too: the past of a site on a stalled log, and by reading also exchanged tokens and covering frontiers. Those have one now, and the feature level keeps the rule from a cluster with older nodes.
  The other four had sent a bare frontier as a token.

These were compared on paper only:

| option | why not |
| --- | --- |
| a second limit for each origin with an unanswered gap | misses reused time, and released clients would drop it |
| a random origin id for each start that skips a member | exact and writable, but every token carries a cap for each such start, and a node that does not know the new id ignores its limit |
| skip a member if a third one has run all the time | that member may have been on the other side of a partition |
| skip a member if all the node's other peers answer | the frontier and commits do not wait for those peers, so an image from the last second is missed |
