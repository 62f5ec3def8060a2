# An import that continued into a lost shard undid a later DEL

- **Found by:** an independent tester (a model).
- **Symptom:** After two replicas had been replaced by force, the second part of an import brought back 20 of 100 deleted hashes.
- **Cause:** A lost shard refuses the read of the partition's tombstone. `PartitionTombstones` took that refusal for absence, which was meant only for the return of lost writes.
- **Fix:** Any other import's items with a sort key are refused, retryably, until the loss has ended.
- **Cost:** Such an import cannot complete a lost shard, although the shard takes writes. That was already so while a loss is only suspected, which a tester reported as
  a refusal. It stays, because the missing volumes may hold a `DEL`.
- **Test:** `PartitionTombstoneTest.refusesAFieldWhileALossHidesTheTombstone`.
