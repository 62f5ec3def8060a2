# An import on the other side of a partition undid a DEL

- **Found by:** the author of the earlier fix (a model), from reading, and then shown on real processes.
- **Symptom:** With the fix of [import_undoes_redis_del](import_undoes_redis_del.md), and six sites in two working halves, 10
  of 37 deleted hashes came back.
- **Cause:** The frontier passes the partition's tombstone without its capped replicas, and two of those can commit imported
  fields.
- **Fix:** While an import is unfinished, `DEL` fails as indeterminate if the frontier caps two replicas of a key. It cannot
  tell a partition from two failed sites.
- **Cost:** During an import, a key with two unreachable replicas cannot be deleted with `DEL`, although it is writable.
  `HDEL` works. See also [del_misses_unknown_import](del_misses_unknown_import.md).
- **Test:** `KeyDeletionTest.needsLevel6DuringAnImportWhileTwoReplicasAreDown`.
