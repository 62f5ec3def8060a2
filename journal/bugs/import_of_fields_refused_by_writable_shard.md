# An import of items with sort keys fails on a shard that takes writes

- **Found by:** an independent tester (a model), on node processes.
- **Status:** open. It is a regression from c407f588, and harms no data.
- **Trigger:** two of a shard's replicas start without their volumes.
- **Expected:** an import completes the shard, because a `put` succeeds there.
- **Got:** it saves no item with a sort key, and exits with status 1 and `RECOVERING`, until the volumes return or the loss is accepted.
- **Runs:** 3 of 3. **Control** (no sort keys) passes.
- **Cause:** `PartitionTombstones` first reads the partition's tombstone, and `LossCheck` refuses that read, because the missing volumes may hold a `DEL`.
- **Rejected:** taking the refusal for absence, which [undoes such a `DEL`](import_into_lost_shard_undoes_del.md).
- **Fix to try:** apply a partition's tombstone to imported items when they are read, so that their origin need not read it.
- **Test:** `testing/known-bugs/run import_of_fields_refused_by_writable_shard`, which is expected to fail.
