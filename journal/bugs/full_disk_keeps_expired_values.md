# Nearly full disks never purged their expired values

- **Found by:** an independent tester (a model).
- **How it showed:** Three volumes that lacked 20 MiB held 45 MB of expired values, and refused writes for good.
- **Cause:** A node settled nothing below `min_free_disk_bytes`, so one write in flight held the checkpointed position of its shard. That held the purge horizon.
- **Fix:** Logged writes settle while half of `min_free_disk_bytes` is free. Deletes are still refused on such a disk, and a lone full replica that follows its peers uses up that half.
- **Cost:** Replication can use half of the reserve.
- **Test:** `DiskReserveTest`, `StoreTest.acceptsSettledRowsInTheFirstHalfOfTheDisksReserve`.
