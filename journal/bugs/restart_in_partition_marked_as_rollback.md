# A restart inside a partition was taken for an old disk

- **Found by:** an independent tester (a model), on node processes. A regression of a9dfb5d5.
- **Symptom:** with intact disks and correct clocks, new sessions got `REPLICA_BEHIND` for unchanged keys with two running replicas, until the third returned.
- **Cause:** `GapTable.markRollbacks` took a limit past an unknown gap as proof of [reused time](edit_without_message_after_image.md). A fence passes such a gap too.
- **Fix:** that limit marks the gap unless both the node's time origin and [the gap's own](missed_restart_reads_stale.md) are at or below the gap's start.
  The node then keeps the evidence in its durable state (`UnseenGaps`), and marks the gap in the batch that logs a later origin (`GapExchange.markPassedGaps`).
- **Safety:** without a restart of the time, every lost write is below the gap's end, and only a fence passes that end. A restart before the gap opened is in the gap itself, so the mark waits for no other message. A gap without a time origin is always marked.
- **A wrong first version,** e806b45d, used only the node's origin, which arrives with a status. A node that failed between the gap and that status never marked it, which gave a stale read.
- **Cost:** 15 bytes of a checkpoint for each such gap.
- **Not covered:** the refusal remains below feature level 4, where gaps have no time origin. The false mark also returns if cluster time restarts [before the gap opens](half_restart_marked_as_rollback.md) or, by reading, while it is open. A fence that stops inside the gap causes [another](intact_disk_marked_as_rolled_back.md).
- **Tests:** `RestartInPartitionTest`, `GapRollbackTest`, `LostPeriodRowTest.refusesTheMessageIfTheGapArrivesBeforeTheClockEpoch` and `publishesTheRollbackWithoutAStatus`.
- **Since feature level 5:** no level below 4 is in use, so every new gap has a time origin.
