# An import that continued into a lost shard undid a later DEL

- **Found by:** an independent tester (a model).
- **Symptom:** After two replicas had been replaced by force, the second part of an import brought back 20 of 100 deleted hashes.
- **Cause:** A lost shard refuses the read of the partition's tombstone. `PartitionTombstones` took that refusal for absence, which was meant only for the return of lost writes.
- **Fix:** The items with a sort key of any other import from [before the loss](import_of_fields_refused_by_writable_shard.md) are refused, retryably, until it has ended.
- **Cost:** Such an import cannot complete a lost shard, although the shard takes writes.
- **Test:** `PartitionTombstoneTest.refusesAFieldWhileALossHidesTheTombstone`.
