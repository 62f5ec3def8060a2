# A replica that missed the reboot from an image gave a stale read

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** the [stale read](later_time_origin_reads_stale.md) of a token of the lost period, if the third replica was down while the origin rebooted with clocks behind, and returned at the next restart.
- **Cause:** `ClockEpochs` looked for a restart inside the gap only among the origins that its node had logged. That replica had none, so the token's gap end, which was from the lost period, passed for knowledge of the gap.
- **Fix:** from feature level 4 a gap carries the time origin under which it was opened (`StreamGap`, `GapTable.Range`). For a gap without one, any logged origin above its start counts as a restart inside it.
- **Format:** the origin precedes the gap's start, with the sign bit set (`GapFields`). A gap without one has the earlier bytes.
- **Cost:** 8 bytes for each open gap in messages and log records. After a restart of cluster time, a gap without an origin refuses its shard to earlier tokens that are past its disk, until it closes.
- **Tests:** `ReusedTimeTest.refusesTokenOfTheLostPeriodAtAReplicaThatMissedTheRestart`, at levels 2 to 4, and `ClockEpochsTest`.
