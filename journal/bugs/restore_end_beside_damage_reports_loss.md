# A damaged block at the end of a restore is reported as lost, although another replica has it (open)

- **Found by:** the simulator (`RESTORES`, seed 101 at ead29a31 and seed 1000700269 at 354e3515).
- **Symptom:** replicas were down or cut off just as a repository restore ended, and the one that they caught up from had a damaged block. Its range was reported as lost, and a topology change waited for it.
- **Cause:** a replica that has not followed the streams past that end may be an image from before the restore, so it marks all of its rows as missing (`IngestedRows`). It keeps them, but supplies none. The damaged range then has no source until `accept-loss`.
- **Not attempted:** offering those rows for the keyspaces that were not restored. An intact replica would otherwise need logged evidence that it has ingested the restore.
- **Test:** `RepositoryRestoreTest.isExpectedToFailToRepairTheOnlyReplicaThatHasPassedTheEndOfARestore`.
