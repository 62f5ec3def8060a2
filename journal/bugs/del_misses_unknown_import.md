# An import undid a DEL whose node had not heard of it

- **Found by:** the author of [import_across_partition_undoes_del](import_across_partition_undoes_del.md) (a model), from reading, and then shown in a scripted simulation.
- **Symptom:** An import began on one side of a partition, and a `DEL` succeeded on the other. The first side admitted the hash's fields, which outlive the heal.
- **Cause:** Only a `DEL` that knows the hold waits or refuses. The origin of a field read the partition's tombstone with an empty context, so it could lack it.
  A node without replicas never learns a hold.
- **Fix:** The origin admits a field only once its frontier is a second past the time at which it learned the hold, and reads the tombstone under that
  frontier. It refuses while two replicas are capped below that, unless they failed before the import's versions and the unreachable nodes have no quorum.
  A `DEL` at a node without replicas assumes an import.
- **Cost:** An import or restore waits for the frontier, a second or more, before its first item with a sort key. Those items wait for the heal in the cases above. At a node
  without replicas every `DEL` waits twice for the frontier, and is refused while two replicas of its key are unreachable. Not measured.
  The fix assumes that a hold reaches every connected node within that second.
- **Test:** `PartitionTombstoneTest`.
