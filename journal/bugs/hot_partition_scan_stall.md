# Small scans of a partition that was being loaded stalled all replicas

- **Found by:** an independent tester (a model).
- **How it showed:** 100 scans of 10 items, of a partition with 22,000 unsettled writes, took all nodes out of the frontier
  for 10 s.
- **Cause:** A scan ran the gate for every unsettled key of its range, and each run searched 1/64 of the partition's writes.
  The comparison of rows with missing writes was quadratic too.
- **Fix:** `UnsettledTable` indexes a partition by key once a read needs that, and a scan stops at the end of its page. Scans
  that must visit many writes share a budget for each tick, and wait or get `OVERLOADED` beyond it. Missing writes are
  grouped by locator, and their comparisons are bounded.
- **Cost:** A write to a partition that has been scanned updates a second index until the partition has no unsettled write.
  Not measured.
- **Test:** `ScanBoundsTest.examinesOnlyTheUnsettledWritesOfItsPage` and `shedsCostlyScansButServesCheapOnesAndALoneOne`.
