# A half-closed client could not overwrite an unreachable write

- **Found by:** an independent tester (a model).
- **Symptom:** After the fix of [command_outlives_disconnection](command_outlives_disconnection.md), its `SET` of a writable
  key got `REPLICA_BEHIND`.
- **Cause:** The check read the key under the site's past, and a refused read failed the write.
- **Fix:** After `REPLICA_BEHIND` or `DATA_LOST` it reads under an empty context, and writes if that is refused too.
- **Cost:** A later write that is itself unreachable is not seen.
- **Test:** `KeyDeletionTest.deletesAStringWhoseNewestWriteIsUnreachable`.
