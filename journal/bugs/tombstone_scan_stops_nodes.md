# One read of a partition with many tombstones stopped every replica

- **Found by:** an independent tester (a model).
- **How it showed:** After 400,000 deletes in one partition, one `getPartition` ended each replica in turn with
  `OutOfMemoryError`.
- **Cause:** A read of a whole range kept every tombstone, counted only values toward its limit, and was never refused while
  it was alone. Each kept row also repeated the partition key, and the search for the key of a missing write held 10,000 keys
  uncharged.
- **Fix:** `StoredRange` keeps sort keys only. Past a share of the memory it discards tombstones, and keeps their highest
  position, their residual dots and their highest timestamp. Dropping them outright would let a late write with an older
  version reappear, so a key with such a write is read again. Tombstones that supersede a missing write stay. The search
  keeps only the keys that it looks for, and reserves their memory.
- **Cost:** A range with discarded tombstones shows no write ahead of the frontier, and may be read twice in part. It gets
  `SNAPSHOT_CONTENDED` or `OVERLOADED` if old versions, as of an import, keep arriving for it. Speed was not measured.
- **Test:** `ScanBoundsTest.servesConcurrentReadsOfARangeWhoseTombstonesExceedTheMemory`;
  `hidesALateWriteOnlyIfItLostToADiscardedTombstone` and `StoredRangeTest` check the snapshot.
