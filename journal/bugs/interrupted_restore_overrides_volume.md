# An interrupted restore overrides volumes that return afterwards

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** two replicas lacked their volumes, and the third had damaged blocks. `restore --lost-shards --accept-loss` was interrupted, and both volumes returned.
  50 of 200 overwritten and 42 of 200 deleted keys had the backup's value.
- **Cause:** an item of a damaged range is written just above the purge horizon (`LostItems`), which can exceed the absent volume's newer version. A purged delete has no tombstone that could supersede it.
- **Fix:** [one merge](../shard-merge.md). Restored rows keep their versions, and their ranges stay missing until the acceptance.
- **Test:** `LostShardRestoreTest.keepsTheWritesAndPurgedDeletesOfVolumesThatReturnAfterAnInterruptedRestore`.
