# A merged token read stale data after an old disk

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** the origin of a write restarted from an old volume while the other holder was down. The writer's token was refused, but read the older value once it was merged with a newer token.
- **Cause:** the stream continued past a gap. Only a limit inside the gap shows that a token depends on it, and a union keeps the higher limit.
- **Fix:** the [batch counter](l2_image_and_wipe.md) exposes the old volume, so its stream does not continue, and no token is past the lost write.
- **Cost:** that of the counter.
- **Test:** `OldVolumeTest.refusesTokenOfLostPeriodAfterUnionWithNewerToken`.

## An image of the whole machine

The image has an old counter too. The same holds for [L1](l1_reused_cluster_time.md), [L2](l2_image_and_wipe.md) and [W3](w3_old_disk_lost_requirement.md).

- **Fix 1, which keeps shards writable:** a copy of the counter in `/dev/shm` (`VolatileCounterFile`). It outlives the process and is in no image of a disk.
- **Fix 2, for a start without that copy:** the streams stay closed until every member has answered or is marked as dead (`StreamResumer`), and the node continues no fence, which had the same fault for the writes that the image had acknowledged.
  The doubt is kept in the copy, so a crash of the process does not clear it. It applies from feature level 3, because the first start after an upgrade has no copy.
- **Cost:** one write of 4 KiB to memory for each log batch; not measured. After a reboot beside a dead peer, the node is capped, fails `/ready`, and coordinates no write in any shard. A shard whose running members are all in that state takes no
  writes until the peer returns or is removed, or an operator confirms the disks. So **a power loss of the whole cluster with one dead node stops writes**, although P4 asks for them. A sole survivor cannot hand off dots in that state either.
- **Tests:** `MachineImageTest`, `BatchCounterFileTest`.

### What the evidence detects

| restore of the volume and `started` | the node sees | result |
| --- | --- | --- |
| files copied back, in place or not, with no reboot | the copy in memory is ahead | a proven rollback: it counts as a lost disk |
| a block or file system snapshot, with no reboot | the same | the same |
| either with a reboot, on another host, or in a container with a new `/dev/shm` | no copy | fix 2 |
| a snapshot that includes memory | nothing | only a peer exposes it; the gap protects explicit dots and unmerged tokens |
| the node stops, is imaged, runs on another host, and the image returns to the first, which has not rebooted | nothing | the same |

In the last two, every bit that the node can read equals that of an execution in which it was only paused or stopped, which must stay writable.
The boot id with the file's inode number and birth time was rejected: it misses a copy in place, and a snapshot that is rolled back without a reboot.

### Why a reboot must wait

The shard has the members O, B and C.

1. All lose power at t, and B never returns.
2. C stops at t, and O is imaged. O and B acknowledge w, and stop. O starts from the image, and the clocks read as in 1.

O and C have the same state and inputs. If they write in 1, they assign the same positions in 2, and a token that covers w by its limits equals one that 1 issues later. So with today's tokens no rule is both exact and writable.
These were compared on paper only:

| option | why not |
| --- | --- |
| a second limit for each origin with an unanswered gap | misses reused time, and released clients would drop it |
| a random origin id for each start that skips a member | exact and writable, and the only way to restore P4. It changes tokens, `NodeSet` and sealing |
| skip a member if a third one has run all the time | that member may have been on the other side of a partition |
| skip a member if all the node's other peers answer | the frontier and commits do not wait for those peers, so an image from the last second is missed |
