# `restore --lost-shards` undid the purged deletes of an intact volume

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Two replicas lost their disks, and the third volume started without `started`. The restore exited 0, and all 100 keys deleted since the backup existed again.
- **Cause:** The volume counts as rolled back, so no replica can supply the shard and all its ranges are lost. The restore took each absent key for a damaged one.
- **Fix:** At a rollback, a replica records its own purge horizon and its undamaged ranges (`IntactRanges`). The restore skips an item that they cover if no replica has a row for its key.
- **Safety:** Even an old copy had settled every write up to its own horizon, so it lacks such a key only after a purged delete. A later item is restored as before.
  Damage shrinks the ranges, and a damaged log or a cleared shard discards them. If the restore's lookups find damage, it accepts nothing, and must run again.
- **Cost:** A checkpoint record and an admin command, both from feature level 4. Below that level the deletes still return.
- **Test:** `LostShardRestoreTest.keepsThePurgedDeletesOfAnUnverifiedVolumeAndFillsWhatItLacks`, `LostItemsTest` and `ReplicaTest`.
