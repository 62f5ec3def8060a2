# A table footer that was damaged while the node ran aborted it

- **Found by:** an independent tester (a model).
- **How it showed:** With few file descriptors, RocksDB opens tables on demand. After ten bytes of each footer were overwritten, `KEYS *` ended the process with `std::bad_alloc`.
- **Cause:** The footer of format 5 has no checksum, and the node checks its handles only when it opens the store.
- **Fix:** From feature level 6, tables have [format 6](../table-identity.md#blocks-of-another-table). A table of format 5 can still abort the process once, until a compaction rewrites it.
- **Cost:** A format of level 6.
- **Test:** `StoreDamageTest.writesFlushesAndCompactionsInTheFormatOfItsLevel`, and all of that class in both formats.
