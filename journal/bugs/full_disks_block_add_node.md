# Adding nodes to nearly full disks never ended

- **Found by:** an independent tester (a model).
- **How it showed:** The copies finished, but the change waited for a checkpoint, and the old nodes freed no space.
- **Cause:** A node settled nothing below `min_free_disk_bytes`, so one write in flight held the checkpointed position of its shard. A leaving member was therefore never dropped.
- **Fix:** Logged writes settle while half of `min_free_disk_bytes` is free. Deletes are still refused on such a disk, and a lone full replica that follows its peers uses up that half.
- **Cost:** Replication can use half of the reserve.
- **Test:** `DiskReserveTest`, `StoreTest.acceptsSettledRowsInTheFirstHalfOfTheDisksReserve`.
