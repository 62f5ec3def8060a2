# Over a link of 10 Mbit/s, a range of 20 MiB failed with any timeout

- **Found by** an independent tester (a model).
- **How it showed:** `SNAPSHOT_CONTENDED` after 54 s. The larger pages of [range_exceeds_timeout](range_exceeds_timeout.md) caused it.
- **Cause:** a page of 8 MiB took longer than the 5 s for which the node kept the snapshot.
- **Fix:** a page grows only to what the client receives in a failure timeout, and the node waits 5 timeouts for each MiB of the last page.
- **Cost:** an abandoned snapshot stays for up to a minute, unless its memory is needed.
- **Test:** `RangeSnapshotTest.keepsThePagesOfASlowClientSmall` and `keepsTheSnapshotWhileALargePageIsInTransit`.
