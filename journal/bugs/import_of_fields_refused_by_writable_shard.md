# An import of items with sort keys failed on a shard that takes writes

- **Found by:** an independent tester (a model), on node processes. It was a regression from c407f588.
- **Symptom:** Two of a shard's replicas had started without their volumes. A `put` succeeded, but a new import saved no item with a sort key, and exited with `RECOVERING`.
- **Cause:** `PartitionTombstones` first reads the partition's tombstone, and `LossCheck` refused that read, because the missing volumes may hold a `DEL`.
- **Fix:** Only a `DEL` that is newer than the item matters. The read is now refused only if a lost write can be newer than the item's version, which is the rule for reading that item afterwards.
- **Cost:** None known. An import that began before the loss, or within the 3 s that bound its clock error, still waits: the survivor cannot tell whether
  [a later `DEL`](import_into_lost_shard_undoes_del.md) is on the missing volumes.
- **Test:** `PartitionTombstoneTest.admitsAFieldOfAnImportThatBeganAfterTheLoss`.
