# `EXEC` succeeds although the watched key was set and deleted

- **Found by** an independent tester (a model): it came after the purge of the tombstone. Two more testers found the same.
- **Cause:** the partition's digest returned to its earlier value once the tombstone was gone.
- **Fix:** a digest carries the position up to which it has seen all writes, and is false once the purge horizon has passed that (`DigestValidity`).
- **Test:** `ResultVersionTest.acceptsADigestOnlyUntilATombstoneFromItsTimeMayBePurged`.
- **Cost:** `EXEC` may fail without a write if its `WATCH` is over 30 s old; a node cannot tell the two cases apart. The hash has 44 bits instead of 64.
