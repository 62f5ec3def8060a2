# Concurrent reads of a large hash nearly all failed, and readers of a small hash starved a large one

- **Found by:** an independent tester (a model), on node processes with the heap of a 1 GiB host.
- **How it showed:** In 15 s, one connection read a hash of 30 MB about 60 times, but 64 connections together only 5 times. Beside 16 readers of a hash of 3 MB, it was never read.
- **Cause:** A read could exceed the shared pool only as its sole user, and new reads kept entering. Each grew until it was refused, and discarded its work.
- **Fix:** The largest read may exceed the pool while the others fit it. They then cannot grow, so at most one read exceeds it.
  On a busy machine, 64 connections had 26 successes where one had 40. Beside the small hash, the large one had 13.
- **Cost:** Reads can hold half of `max_unsettled_bytes` more. Beside the large read, the small hash was read 255 times, against 1,880 in the tester's run.
- **Remaining limit:** The other reads of the large hash still get `OVERLOADED`, and their discarded work keeps the throughput below its peak.
- **Test:** `RangeMemoryTest.letsOnlyTheLargestReadExceedTheSharedPool`. `ScanBoundsTest.isExpectedToFailToSpendItsPageReadsOnSuccessfulReadsOfALargeRange` shows the limit:
  64 simultaneous reads take 73 pages from the store, and the only one that succeeds needs 7.
