# Before the feature level is raised, a full restart with an open gap refuses earlier tokens

- **Found by:** an independent tester (a model), on node processes. A regression of de0f2c8c.
- **Symptom:** with one node down, another restarted, and later all running nodes did. An existing session got `REPLICA_BEHIND` for 3 of 4 unchanged keys until the first returned.
- **Cause:** below feature level 4 a gap has no time origin, so any later restart of cluster time counts as one inside it (`ClockEpochs`).
- **Status:** it was open until `topology upgrade`, for the gaps that were opened before it. The rule stays, because without it such a gap allows a [stale read](missed_restart_reads_stale.md).
- **Test:** `GapWithoutOriginTest`.
- **Since feature level 5:** every new gap has a time origin, because no level below 4 is in use. Only a gap that an older release left open is still affected.
