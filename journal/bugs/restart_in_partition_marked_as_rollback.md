# A restart inside a partition was taken for an old disk

- **Found by:** an independent tester (a model), on node processes. A regression of a9dfb5d5.
- **Symptom:** with intact disks and correct clocks, new sessions got `REPLICA_BEHIND` for unchanged keys with two running replicas, until the third returned.
- **Cause:** `GapTable.markRollbacks` took a limit past an unknown gap as proof of [reused time](edit_without_message_after_image.md). A fence passes such a gap too.
- **Fix:** that limit marks the gap only if cluster time has restarted since the gap's start. The gap travels with the frontier and the time origin with statuses, so the gap can arrive first.
  The node therefore keeps the evidence in its durable state (`UnseenGaps`), and marks the gap in the batch that logs the origin (`GapExchange.markPassedGaps`). The condition alone gave a stale read.
- **Safety:** without a restart of the time, every lost write is below the gap's end, and only a fence passes that end. With one, the node's replies have the old origin until that batch, and their stamps are refused (`TimeOrigins`).
- **Cost:** 15 bytes of a checkpoint for each such gap. Two uncovered windows after reused time now end at the node's first status with the new origin, which peers send every 120 ms, instead of its first frontier message:
  a [copy of its rows](edit_without_message_after_image.md), and its tokens at [a node that missed the restart](later_time_origin_reads_stale.md).
- **Not covered, by reading:** the false mark returns if cluster time restarts while the gap is open. A fence that stops inside the gap causes [another](intact_disk_marked_as_rolled_back.md).
  Below feature level 3 a checkpoint drops the evidence, so a restart between the gap and the origin loses the mark.
- **Tests:** `RestartInPartitionTest`, `GapRollbackTest`, `LostPeriodRowTest.refusesTheMessageIfTheGapArrivesBeforeTheTimeOrigin`.
