# A lone HGETALL of 60 MiB got OVERLOADED when its replica died late in the read

- **Found by:** an independent tester (a model), on node processes with the heap of a 1 GiB host.
- **How it showed:** The replica with the snapshot was killed after 85% of the read. The read started again at another, and failed for lack of memory.
- **Cause:** `RangeRead` dropped the pages of the first snapshot, but the command stayed charged for them.
- **Fix:** `RangeRead` reports a restart, and the command releases its charge.
- **Cost:** None.
- **Test:** `DeadlineTest.reportsARestartBeforeThePagesOfTheNextSnapshot` covers the report. The release was checked only with the tester's script.
