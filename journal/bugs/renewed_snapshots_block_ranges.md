# One reader blocked all large range reads

- **Found by:** an independent tester (a model).
- **How it showed:** A client opened snapshots until it was refused, and requested their first pages again every second.
  Other users' `HGETALL` got `OVERLOADED`.
- **Cause:** Any request renewed a snapshot, and none was ever evicted.
- **Fix:** Only a new page renews a snapshot. When memory is short, those that are read at less than 1 MiB a second, after a
  first second, are evicted. Evicting the oldest regardless would let readers evict each other without end.
- **Cost:** While memory is short, a client on a link below 1 MiB/s must start its read again.
- **Test:** `ScanBoundsTest.evictsASnapshotWhoseClientReadsSlowlyOnlyWhenMemoryIsShort`.
