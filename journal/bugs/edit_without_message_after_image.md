# A new session read an edit without its message after an image and reused time

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a node rebooted from an image with clocks behind, while the other holder of a message was down. A node returned with a later edit of the same writer. A new session read the edit, and then the old message.
- **Cause:** a settled row has no stamp, and depends on its node's frontier. That frontier exposed the image only if it was inside the gap, and [reused time](l1_reused_cluster_time.md) had put it above.
  A node that copied the row also [lowered the frontier](copied_row_loses_dependency.md) that came with it.
- **Fix:** a frontier that has passed a gap without knowing it marks the gap as rolled back too (`GapTable`). Its shard dot waits for the holder's offer (`UnverifiedLimits`).
- **Cost:** the shard refuses all sessions that are past the image until the holder has returned, as it does with correct clocks. After a restart of cluster time, that lasts until the origin's gaps in its other shards have closed, unless there was an offer.
- **Fixed later:** a [copy of the row](unmarked_copy_reads_stale.md) from a sender that has not learned of the gap.
- **Tests:** `LostPeriodRowTest`, `GapRollbackTest`.
