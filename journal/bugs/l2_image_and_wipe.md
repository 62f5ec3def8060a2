# An old volume and a wiped disk lost a write silently

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** one holder of a write restarted from a copy of its volume, and the other with an empty disk. The writer read the older value, and no loss was reported.
- **Cause:** only a peer could prove a rollback, and the only peer that could was wiped.
- **Fix:** the **batch counter** (`BatchCounter`, `DiskTracker`). After a log batch is durable, and before it is applied, the node writes the log's frame number beside
  its host record. A log that ends below it is an old copy, and counts as a lost disk.
  - Frame numbers already existed, so there is no new log record, and the counter protects a cluster at any feature level.
  - An earlier release, an unwritable `started` and a torn write all leave the counter behind the log, which is a normal restart.
  - The old copy takes a new disk id. With the same id, its frame numbers would overlap those of the original, which may be mounted again later.
- **Cost:** one more sequential synchronous write of 4 KiB for each log batch; together with other fixes, [18 and 29% of the main job's efficiency](../../docs/performance.md#the-cost-of-the-batch-counter) in two quiet pairs of runs. A stalled host disk stalls the node.
  An old volume is always compared with its peers, and two in one shard need `accept-loss`.
- **Tests:** `OldVolumeTest`, `BatchCounterFileTest`, `MissingVolumesTest.refusesTheShardIfOneVolumeIsAnOldCopyAndAnotherIsMissing`.

## An image of the whole machine

Open. The nodes have the same disks as after a power loss in which one disk failed, which must need no operator. Recommended: a member that is `EMPTY` at its first answer verifies nothing, so under the
[condition of the closed stream](w2_old_disk_merged_token.md#an-image-of-the-whole-machine) the restarted replica counts as a second lost copy. To spare the operator, it could instead open a gap that only `accept-loss` closes, which refuses
just the sessions that depend on the lost period, but holds back purges and topology changes meanwhile.
