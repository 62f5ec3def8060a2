# A node removed long ago brings back keys that were deleted before the backup

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a node was replaced, keys were deleted and purged, and a backup was taken. All three members then lost their disks, and the removed node ran during `restore --lost-shards`. 100 of 100 deleted keys returned.
- **Cause:** members without data report a purge horizon of 0, so the removed node takes its rows for current. The restore writes no tombstone.
- **Fix:** [one merge](../shard-merge.md). A removed node returns nothing by itself. As a `--source`, its rows lose to the backup's tombstones and horizons.
- **Test:** `RemovedNodeMergeTest`.
