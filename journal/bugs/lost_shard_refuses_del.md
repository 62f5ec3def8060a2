# A lost shard takes writes, but refuses Redis DEL (open)

- **Found by:** an independent tester (a model).
- **Trigger:** Two of four replicas start without their disks.
- **Effect:** `SET` and `HDEL` succeed, and `DEL` gets `RECOVERING`.
- **Cause:** `DEL` scans the key for its count, and a lost shard refuses every scan.
- **Considered:** Counting the key as existing, as for an unreachable write. Every `DEL` of the shard would then return 1, also that of a one-time token that was used.
- **Test:** `testing/known-bugs/run lost_shard_refuses_del`, which is expected to fail.
