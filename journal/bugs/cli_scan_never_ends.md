# `scan` did not end while items were deleted from its range

- **Found by** an independent tester (a model).
- **How it showed:** a scan of a queue with 50 deletes a second printed nothing in 45 s. The fix of [cli_scan_snapshot](cli_scan_snapshot.md) caused it.
- **Cause:** the command read the range again for as long as the snapshot had fewer than `--limit` items.
- **Fix:** it reads again only once, with a page in reserve, and then prints the snapshot and the key to continue from.
- **Cost:** if more than a page is deleted during the scan, it prints fewer than `--limit` items.
- **Test:** `SnapshotScanTest`.
