# The writes in flight of failed origins made the survivors refuse every write

- **Found by:** an independent tester (a model).
- **How it showed:** Two origins failed with 30 MiB of undecided writes each. Their idle peers answered every write with
  `OVERLOADED` for the whole outage.
- **Cause:** Such a write stays in the unsettled table until its origin returns, and counted toward the limit for client writes
  and resubmissions.
- **Fix:** `StalledWrites` leaves up to half of `max_unsettled_bytes` of writes that wait for the end of a fault out of that
  limit. The values stay in memory, so a node still refuses writes once it holds 1.5 times the limit.
- **Cost:** Client writes can raise the table to 1.5 times the limit. A first version allowed 2.5 times, and [exhausted the heap](stalled_writes_heap_exit.md).
- **Test:** `StalledWriteTest.acceptsWritesWhileUndecidedWritesOfFailedOriginsFillTheTable`.
