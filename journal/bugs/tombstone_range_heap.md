# One HGETALL over many tombstones stopped every replica

- **Found by:** an independent tester (a model).
- **How it showed:** `HGETALL` of a hash with one field and 300,000 deleted ones ended both running replicas at a heap of 307
  MiB.
- **Cause:** That of [tombstone_scan_stops_nodes](tombstone_scan_stops_nodes.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `ScanBoundsTest.servesConcurrentReadsOfARangeWhoseTombstonesExceedTheMemory`, `StoredRangeTest`.
