# Reboots beside one failed node stopped all writes

- **Found by:** an independent tester (a model), on node processes. No release had it.
- **Symptom:** one of five nodes was down or had a full disk, and the others rebooted one at a time. No key was writable, even in shards with no replica on that node.
- **Cause:** a fix for [images of a whole machine](w2_old_disk_merged_token.md#an-image-of-the-whole-machine). After a reboot, a stream stayed closed until every member of its shard had answered and had decided the other streams. One closed stream caps its node in all shards.
- **Fix:** that wait is removed, so those images are open again. It cannot be confined to the writes of one shard. A token has one limit for each origin, so if the node is not capped, tokens pass its closed stream, and
  the shard must refuse their reads as well. That would make keys unreadable after a single reboot during an outage.
- **Cost:** the undo reopened [L1](l1_reused_cluster_time.md), [W2](w2_old_disk_merged_token.md) and [W3](w3_old_disk_lost_requirement.md) for an image that is restored with a reboot.
- **Tests:** `MachineImageTest.acceptsWritesInAllShardsAfterRebootsBesideAFailedNode`, `OldVolumeTest.acceptsWritesAfterPowerLossOfAllNodesWhileOneStaysDown`.
