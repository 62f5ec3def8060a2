# A lost shard took writes, but refused every Redis DEL (fixed for rewritten strings)

- **Found by:** an independent tester (a model).
- **Symptom:** Two of four replicas started without their disks. `SET` succeeded, and `DEL` of that key got `RECOVERING`.
- **Cause:** `DEL` scans the key for its count, and a lost shard refuses every scan.
- **Fix:** After that refusal it gets the string, which a lost shard serves if it was written since. A value proves the count 1.
- **What remains:** `DEL` of a hash, of an older string or of an absent key is refused, because its count is unknown.
- **Rejected on paper:** Counting the key as existing, as for an unreachable write. Every `DEL` of the shard would then return 1, also that of a one-time token that was used.
- **Test:** `LostShardDeletionTest`.
- **Cost:** `RECOVERING` is retryable, so such a `DEL` first waits for the scan's timeout of 5 s. One that is refused can wait twice as long.
