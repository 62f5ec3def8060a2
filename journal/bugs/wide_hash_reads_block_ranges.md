# Readers of one deleted hash kept others from reading any hash of several pages

- **Found by:** an independent tester (a model), on node processes of the default size for 1 GiB.
- **How it showed:** 30 connections repeated `HLEN` of a hash with 250,000 tombstones. Another user's `HGETALL` of 2 MB got `OVERLOADED` for 20 s and more.
- **Cause:** All reads of whole ranges shared one pool, in the order of their arrival. Each keeps 1/64 of `max_unsettled_bytes` of tombstones, so about 32 took all
  of it, and so did one read of a large live hash. In turn, any small read made a large one fail.
- **Fix:** `RangeMemory` counts by partition. A second pool serves only the partitions whose reads are small in both bytes and pages, and a partition
  above its fair share keeps only its oldest read while another lacks memory.
- **Cost:** Reads can hold an eighth of `max_unsettled_bytes` more. Speed was not measured.
- **Remaining limit:** A range above that eighth (6 MiB with a heap of 307 MiB) gets `OVERLOADED` while a single read holds the whole shared pool.
- **Test:** `RangeMemoryTest`, `ScanBoundsTest.servesAnotherPartitionWhileTheSnapshotOfOneExceedsTheMemory`.
