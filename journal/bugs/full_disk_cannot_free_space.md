# Nearly full disks refuse deletes, and one full replica stops its shard's purges (open)

- **Found by:** an independent tester (a model). It is what remains of [an earlier bug](full_disk_keeps_expired_values.md).
- **How it shows:** With less than `min_free_disk_bytes` at every replica, `DEL` gets `OVERLOADED`. If one replica has less than half of that, its peers take writes and deletes, but purge nothing.
- **On node processes,** with the limit raised above the free space: no replica purged any of 150 rows in 120 s. All did within 80 s of a restart with the limit lowered.
- **Causes:** `WriteService.checkNewWrite` refuses a delete like a put. A replica without half of its reserve settles nothing, and the purge horizon waits for every replica's checkpoint.
- **Why it is open:** No fix was attempted, since neither is small.
  - Admitting deletes down to half of the reserve changes the admission of batches and transactions, and the availability that a node reports. A tombstone also takes space before it frees any, so deletes could cause the second state.
  - Purging past a full replica forces a whole copy, for which it has no space.
- **Remedy:** Free or add space, lower `min_free_disk_bytes` and restart the node, or replace it.
- **Tests:** `DiskReserveTest.isExpectedToFailToDeleteOnNearlyFullDisks` and `isExpectedToFailToPurgeBesideOneFullDisk`.
