# Readers of one deleted hash keep others from reading any hash of several pages

- **Found by:** an independent tester (a model), on node processes of the default size for 1 GiB.
- **Symptom:** 30 connections repeat `HLEN` of a hash with 250,000 tombstones. Another user's `HGETALL` of 2 MB gets `OVERLOADED` for 20 s and more. Nothing is lost or stale.
- **Cause, from reading:** each read of a whole range keeps 1/64 of `max_unsettled_bytes` of tombstones, and all share one half, so about 32 take all of it. A read goes on for up to 30 s after its client's timeout (`RangeSnapshots.isReadOverdue`).
- **Status:** open. No code was tried. A read could drop its tombstones once it has begun to discard them, or one partition could have a limited share.
- **Test:** `testing/known-bugs/run wide_hash_reads_block_ranges`, which is expected to fail.
