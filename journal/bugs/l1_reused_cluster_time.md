# An old disk and reused cluster time lost acknowledged writes

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a node restarted from an old volume, and all reachable nodes with clocks 22 s behind. 20 writes were lost at all replicas, although their other holder returned intact.
- **Cause:** the stream resumed with a gap that ends at the present, and the present was below the lost writes. Their holder took them for aborted.
- **Fix:** the [batch counter](l2_image_and_wipe.md) exposes the old volume, whose stream then stands still until all members have answered. It also has the
  cluster time, above which the node resumes. That bounds the lost positions and the fence promises of the earlier process.
- **Cost:** that of the counter.
- **Tests:** `OldVolumeTest.refusesAndRestoresLostWriteAfterClusterTimeIsReused`, `ShardLossTest.continuesAboveTheTimeOfWipedDisksWhoseHostsHaveRecordedIt`.
