# An import that waited for a lost shard undid a DEL during the shard's restore

- **Found by:** an independent tester (a model).
- **Symptom:** While `backup restore --lost-shards` ran, the waiting part of an older import brought back 20 of 100 deleted hashes.
- **Cause:** A returned write may do without its partition's tombstone, and a node recognized one by its version alone. The restore's hold admits every version up
  to the backup's cut, and so those of an import that began before the backup. The hold of a node that returns its lost writes had the same effect.
- **Fix:** A returned write has `PurgeHold.RETURNED_WRITE_CONTEXT`, which covers no write. Without it, a version of an unfinished or cancelled import is that import's.
- **Cost:** No format changes. A restore or a removed node of c407f588 does not send the context, so upgraded nodes refuse those of its items with a sort key whose
  versions are in such an import's range. Speed was not measured.
- **Test:** `PartitionTombstoneTest.refusesAnImportedFieldButAdmitsAReturnedOneOfTheSameVersion`, `LostShardRestoreTest.restoresTheFieldsOfAnUnfinishedImport`.
