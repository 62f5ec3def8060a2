# A lost shard refuses a rewritten key to its writer (open)

- **Found by:** an independent tester (a model).
- **Symptom:** a session writes while the third replica is cut off, and the other two disks are then lost. It rewrites the key, but its get has `REPLICA_BEHIND`. A new session reads the value.
- **Cause (from the error):** the session's limit for a lost stream is above what any replica has, and that check precedes the one of the key's version.
- **Not attempted:** a fix. A new session avoids it.
- **Test:** `testing/known-bugs/run lost_shard_refuses_rewritten_key`, which is expected to fail.
