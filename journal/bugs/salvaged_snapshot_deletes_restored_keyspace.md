# `accept-loss --source` deleted a keyspace that was restored after the snapshot

- **Found by:** an independent tester (a model).
- **How it showed:** The command reported 200 filled keys, and none of them remained.
- **Cause:** As in [lost_shard_restore_deletes_restored_keyspace](lost_shard_restore_deletes_restored_keyspace.md), with the proof of a salvaged volume.
- **Fix:** The same rule, which applies to every source.
- **Cost:** The same.
- **Test:** `RepositoryRestoreTest.keepsTheRestoredRowsInAMergeWithAnEarlierSource`.
