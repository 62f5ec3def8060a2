# Client writes on top of stalled writes exhausted the heap

- **Found by:** an independent tester (a model), on node processes, in the check of [another fix](undecided_writes_fill_table.md).
- **How it showed:** With about 100 MiB of stalled writes and a heap of 307 MiB, 12 writers of 1 MiB values stopped a survivor. Before that fix they were refused.
- **Cause:** The fix let the unsettled table stay at 2.5 times its limit, 42% of the heap, while checkpoints, the store and the clients used their own shares.
- **Fix:** Stalled writes are left out of the limit only up to half of it.
- **Cost:** In an outage, writes are refused sooner: see [gap_writes_fill_table](gap_writes_fill_table.md).
- **Test:** `StalledWriteTest.refusesWritesOnceStalledWritesExceedOneAndAHalfTimesTheLimit`.
