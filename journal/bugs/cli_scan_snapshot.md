# `scan` printed an edit without the message that preceded it

- **Found by** an independent tester (a model).
- **How it showed:** in 7 of 8 scans of a partition of 2 MB, the last item was newer than the first, which its writer had written before it.
- **Cause:** the command concatenated pages, and each page is a snapshot of its own. The YCSB binding read a record in the same way.
- **Fix:** if one page does not reach `--limit`, the pages serve only to find the end of the result, which is then read with `getRange`.
  The YCSB binding uses `getPartition`. It also returns a failed `exportToken` after an insert as a status; no test covers that.
- **Cost:** a result of several pages is transferred twice; the time was not measured. One above 64 MiB is refused with the number of
  items that fit. A shorter result would have looked complete to a script that reads only standard output.
- **Test:** `SnapshotScanTest` and `SessionCommandsTest.scansUpToTheLimitAndRefusesMoreThanASnapshot` in `cli`. Against a concurrent writer:
  `scansSeveralPagesFromOneSnapshot`, and `CoreWorkloadTest.readsARecordOfSeveralPagesFromOneSnapshot`.
