# `restore --lost-shards` deleted a keyspace that was restored after the backup

- **Found by:** an independent tester (a model).
- **How it showed:** The command exited with 0, and none of 200 restored keys remained, although one replica was intact.
- **Cause:** Ingested rows keep another cluster's positions. The backup's `DeleteProof` covered those, so the merge took each row for a purged delete.
- **Fix:** `KeyMerge` ignores a proof that does not reach past the [end of the keyspace's last restore](../restored-positions.md). Each node reports its restores to the merge.
- **Cost:** A source from before a restore proves no delete in that keyspace, or in any below level 6. `accept-loss` of release 0.4.0 cannot decode the reply of an upgraded node whose cluster has had a repository restore.
- **Test:** `RepositoryRestoreTest.keepsTheRestoredRowsInAMergeWithAnEarlierSource`, `KeyMergeTest.ignoresAProofOnlyIfItPrecedesARestoreOfTheKeyspace`.
