# With two groups down, any unfinished import made DEL of writable keys fail, in every keyspace

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** With an unfinished import of `listings` and two of six sites down, `DEL` of 13 of 20 keys of `carts` got `UNREACHABLE`.
- **Cause:** The refusal of [import_across_partition_undoes_del](import_across_partition_undoes_del.md) applied to every hold, and a hold named no keyspace.
- **Fix:** Before a part writes, it adds the keyspaces of its items with a sort key to a Bloom filter in the hold. `DEL` ignores the other holds.
- **Cost:** 8 bytes in a hold, at feature level 3. The refusal stays in those keyspaces, where the failed replicas may have imported fields that no survivor
  can name; for a restore; below level 3; and for a keyspace that the filter of 64 bits matches by chance. `imports cancel` ends it.
- **Test:** `ImportInputTest.recordsOnlyTheKeyspacesOfItemsWithASortKey`, `KeyDeletionTest.needsLevel6DuringAnImportWhileTwoReplicasAreDown`.
- **Fix from level 6:** The [partition tombstone](../partition-mask.md) masks imported fields, so `DEL` waits for no import. `KeyDeletionTest.needsLevel6DuringAnImportWhileTwoReplicasAreDown` tests that.
