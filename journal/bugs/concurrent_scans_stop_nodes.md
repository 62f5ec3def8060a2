# Concurrent scans of one large value stopped all replicas

- **Found by:** an independent tester (a model).
- **How it showed:** 200 reads of a partition with a value of 4 MB ended all three nodes, for lack of direct memory or of
  heap.
- **Cause:** The limit on replies did not count the pages of snapshots. And the store copied each cached page to the heap
  when it was requested, however many awaited their callbacks.
- **Fix:** `ClientConnection` counts those pages. While 4 MiB of cached pages await their callbacks, further scans pass
  through the bounded batches of `ReadScheduler`.
- **Cost:** Such scans may read the disk although their rows are cached. Not measured.
- **Test:** `ClientFrontendTest.refusesPagesOfSnapshotsWhileTheMemoryIsExhausted`,
  `StoreHeapTest.copiesFewCachedPagesBeforeTheirCallbacksRun`.
