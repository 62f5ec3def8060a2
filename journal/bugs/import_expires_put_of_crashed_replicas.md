# An import's expiry deleted a field that two crashed replicas had acknowledged

- **Found by:** an independent tester (a model).
- **Trigger:** During an import, two of four replicas acknowledge an `HDEL` of a hash's only field and an `HSET` of a new one, and crash.
- **Effect:** The survivors took the deleted field for a [witness](../imported-hashes.md#emptied-hashes), and confirmed the file's expiry. The command succeeded, and that expiry later deleted the new field.
- **Cause:** The origin searched at the frontier, whose caps exclude the writes of unreachable replicas.
- **Fix:** It searches at the frontier's timestamp without caps. The ordinary read precondition then refuses until those replicas return, or a fence has passed a single one.
- **Tests:** `ImportedHashTest.refusesExpiryWhileCrashedReplicasMayHaveEmptiedHash` and `setsExpiryWhileOneReplicaIsDown`. The tester's script on node processes no longer reproduces it (one run).
- **Cost:** A hash's expiry waits while two of its replicas are unreachable, even if they failed before the import began.
- **Fixed later:** a header that was written before the caps appeared, and [passed before its confirmation](import_expires_hash_after_hdel.md#an-expiry-that-passed-before-its-confirmation).
