# A token of the lost period read stale data after two further restarts

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** the [stale read](later_time_origin_reads_stale.md) of a token with a time origin of the lost period returned after the running nodes had restarted twice.
- **Cause:** a checkpoint kept only the current time origin, so the nodes forgot that cluster time had restarted inside the gap.
- **Fix:** a checkpoint has a `DiskHistory` record for each origin since the start of the oldest open gap. Earlier releases take the last one, as before.
- **Cost:** about 20 bytes of a checkpoint for each of those origins.
- **Test:** `ReusedTimeTest.refusesTokenWithAClockEpochOfTheLostPeriodAfterFurtherRestarts`.
