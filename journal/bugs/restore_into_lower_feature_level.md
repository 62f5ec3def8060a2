# A repository of feature level 6 could be restored into a cluster of level 5

- **Found by:** an independent tester (a model), by reading the code.
- **How it showed:** It was not run. The nodes would ingest tables that release 0.4.0 cannot salvage, and partition tombstones that level 5 does not apply, so deleted hashes would return.
- **Cause:** The restore required only level 5.
- **Fix:** It refuses a backup whose level is above the cluster's.
- **Cost:** Such a cluster must be upgraded first.
- **Test:** `RepositoryFailureTest.refusesToRestoreABackupOfAHigherFeatureLevel`.
