# DEL beside another session's EXPIRE left a stale expiry, or removed a live one

- **Found by:** an independent tester (a model).
- **Symptom:** A later field expired with the deleted hash, or the field of `MULTI; HSET; EXPIRE; EXEC` became permanent.
- **Cause:** `DEL` deleted the header by a plain write, and only if its scan had shown it.
- **Fix:** `DEL` writes a partition tombstone, which masks the fields and the expiry by version. No plain write changes a header. See [the rule](../partition-mask.md).
- **Test:** `EmptiedHashTest.deletionThatMissedExpiryEndsIt`, `HashSeedTest`.
- **Cost:** A new reserved sort key at level 6. The purge of a partition tombstone reads its partition twice.
