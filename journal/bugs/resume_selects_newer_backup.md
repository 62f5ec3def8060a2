# `restore --resume` selected a backup that a schedule had added since

- **Found by:** an independent tester (a model), by reading the code.
- **How it showed:** It was not run. Without `--number` the command took the newest backup, refused it as another one, and advised a new cluster.
- **Cause:** It did not look at the unfinished restore.
- **Fix:** It takes the backup that the cluster's active hold names.
- **Cost:** None.
- **Test:** `RepositoryFailureTest.resumesTheBackupOfTheUnfinishedRestoreAndNotTheNewest`.
