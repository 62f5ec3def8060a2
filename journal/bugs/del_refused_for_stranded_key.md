# DEL was refused for a key whose newest write is unreachable

- **Found by:** an independent tester (a model).
- **Symptom:** After the two holders of a write had failed, `SET` of its key succeeded and `DEL` got `REPLICA_BEHIND`.
- **Cause:** `DEL` began with a scan, which the guard refuses for the very write that the delete would supersede.
- **Fix:** After such a refusal it deletes the string, and scans again.
- **Cost:** The key counts as existing. If the missing write is to a field, `DEL` is still refused, now as indeterminate: a
  dot has only a digest of its key, so no replica can name the field. `HDEL` of that field ends the refusal. Removing it
  would take a tombstone that masks a partition in every read.
- **Test:** `KeyDeletionTest.deletesAStringWhoseNewestWriteIsUnreachable`.
