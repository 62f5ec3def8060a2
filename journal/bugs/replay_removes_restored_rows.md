# A restart could remove rows that a restore had ingested

- **Found by:** a developer (a model), by reading the code.
- **How it showed:** It was not run. A node drops a shard and joins it again, or a repair removes keys, and the node then ingests a restore's files before its next checkpoint.
- **Cause:** A replay repeats the removal, and no record restores ingested rows. Range files between peers waited for a checkpoint, but those of a restore did not.
- **Fix:** `getIngestionScope` requests that checkpoint, and refuses until it is durable.
- **Cost:** One checkpoint before such a restore.
- **Test:** `RepositoryRestoreTest.ingestsNothingUntilACheckpointHasReplacedARemovalOfRows`.
