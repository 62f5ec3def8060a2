# DEL of a hash is refused while the newest write of one of its fields is unreachable (fixed from feature level 6)

- **Found by:** the author of [del_refused_for_stranded_key](del_refused_for_stranded_key.md) (a model), from reading, and then shown on node processes.
- **Symptom:** `DEL` gets `REPLICA_BEHIND` for a writable key, until the holders return or `HDEL` or `HSET` has replaced the field.
- **Cause:** `DEL` must write a tombstone for each field that its session depends on. A dot has only a digest of its sort key, so no reachable node can name this one.
- **Considered:** Deleting the other fields and returning 1 is a wrong answer: the field comes back with its holders. A fix needs the partition's
  tombstone to mask older fields in every get, scan, backup and purge. That changes the storage rules, and was not attempted.
- **Test:** `PartitionTombstoneTest`.
- **Fix from level 6:** `DEL` writes a partition tombstone, which [masks](../partition-mask.md) the field without naming it.
