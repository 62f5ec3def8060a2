# After the loss of all volumes, `restore --lost-shards` omitted the shards that a change had split off

- **Found by:** an independent tester (a model).
- **How it showed:** The nodes started from their first map. The command exited with 0, and a whole keyspace of the backup read as absent.
- **Cause:** It read only those of the backup's shards whose ids were a lost shard or an ancestor of one in the cluster's map.
- **Fix:** It [selects the rows by their keys](lost_shards_trust_shard_ids.md). Like any restore, it refuses a backup with a home that the map lacks, or with a keyspace that the map allows in other regions.
- **Cost:** If a restriction has been lifted since the backup, the command needs `--allow-relocation`.
- **Test:** `BackupRowsTest.returnsTheRowsOfSeveralPartsInKeyOrder`, `ShardOverlapsTest.selectsEveryShardOfABackupThatHasKeysOfALostShard` and `RepositoryFailureTest.refusesToFillLostShardsFromABackupWithAHomeThatTheClusterLacks`.
