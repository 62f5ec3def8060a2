# An old volume and a wiped disk lost a write silently

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** one holder of a write restarted from a copy of its volume, and the other with an empty disk. The writer read the older value, and no loss was reported.
- **Cause:** only a peer could prove a rollback, and the only peer that could was wiped.
- **Fix:** the **batch counter** (`BatchCounter`, `DiskTracker`). After a log batch is durable, and before it is applied, the node writes the log's frame number beside
  its host record. A log that ends below it is an old copy, and counts as a lost disk.
  - Frame numbers already existed, so there is no new log record, and the counter protects a cluster at any feature level.
  - An earlier release, an unwritable `started` and a torn write all leave the counter behind the log, which is a normal restart.
  - The old copy takes a new disk id. With the same id, its frame numbers would overlap those of the original, which may be mounted again later.
- **Cost:** one more sequential synchronous write of 4 KiB for each log batch; together with other fixes, 18 and 29% of the main job's efficiency in two quiet pairs of runs at e852997e, and 11, 19 and 14% at b73def67 ([current figures](../../docs/performance.md#the-cost-of-the-fixes)). A stalled host disk stalls the node.
  An old volume is always compared with its peers, and two in one shard need `accept-loss`.
- **Tests:** `OldVolumeTest`, `BatchCounterFileTest`, `MissingVolumesTest.refusesTheShardIfOneVolumeIsAnOldCopyAndAnotherIsMissing`.

## An image of the whole machine

Without a reboot it is [detected](w2_old_disk_merged_token.md#what-the-evidence-detects), and the loss is reported (`MachineImageTest.reportsALossIfOneHolderIsWipedAndTheOtherIsRestoredWithoutAReboot`).

With a reboot it is open. Both copies of the write are gone, and the nodes have the same state and inputs as after a power loss in which one disk failed. Only the writer's token differs. A tester (a model) reported the same if the other holder is dead: `replace-node` then needs no `--force`. There are two options:

| option | cost |
| --- | --- |
| count the rebooted replica as a second lost copy | Exact. But whenever a peer reboots while a disk is replaced, or a dead node is removed after a power loss, the shard refuses all reads until `accept-loss` |
| keep the skipped positions in the gap table for good, and refuse the tokens that name them | Refuses nobody else, but misses merged tokens. Open ranges now hold back purges, topology changes, the cache and the site's session, so it needs a new kind of range |

The second was built, and not adopted. The gap table kept the last 16 ranges that an origin had skipped while a member had no data, and a token with a dot or limit in one got `DATA_LOST`.
The script no longer reproduced (1 run). But seed 1071, one of 300 of `VOLUME_FAULTS`, then refused a session after the recovery, and all 8 cases of a scripted simulator test got a value instead of a refusal. Neither was traced.

Two variants were compared on paper only:

- Count the rebooted replica only if the third member had stopped earlier. That misses an image from the moment of that stop, and a shutdown of one node after another, with one failed disk, would need `accept-loss`.
- Refuse a token only if its stamp precedes the range, since truncated frontiers have limits inside a closed one. It also needs a range for the wiped member's stream, and a new format of the gap table.
