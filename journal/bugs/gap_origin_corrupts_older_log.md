# A gap with a time origin corrupted the log of an older node

- **Found by:** an independent tester (a model), on node processes. A regression of de0f2c8c.
- **Symptom:** during a rolling upgrade from d5cc63bd with one node down, the older peers of an upgraded node logged `peer_message_malformed`. They then failed to start with either build.
- **Cause:** the [time origin of a gap](missed_restart_reads_stale.md) changed a format of feature level 3, at which d5cc63bd already creates clusters.
- **Fix:** it needs feature level 4. The frontier's `GapPassedUnseen` record of e806b45d stays at level 3: by reading, d5cc63bd decodes it and matches it with no shard.
- **Cost:** until `topology upgrade`, a cluster at level 3 has the [refusals](restart_in_partition_marked_as_rollback.md) of gaps without a time origin. A log that is already corrupt is not repaired.
- **Test:** `GapExchangeTest.setsTheTimeOriginOfANewGapFromFeatureLevel4`.
