# One key of an unlisted keyspace made `restore --lost-shards` fail

- **Found by:** an independent tester (a model).
- **How it showed:** Once another keyspace had `regions`, every run failed with `UNKNOWN_KEYSPACE`, and the whole shard stayed
  lost.
- **Cause:** Restored items were checked like new writes.
- **Fix:** That check does not apply under a hold that returns the cluster's own lost writes, from a backup or from a removed
  node. Imports, and restores into a new cluster, still need the keyspace listed, and say so before they write.
- **Cost:** None.
- **Test:** `LostShardRestoreTest.fillsAShardWithKeysOfAKeyspaceThatIsNotListed`.
