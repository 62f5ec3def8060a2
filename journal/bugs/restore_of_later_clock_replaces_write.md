# A restore from a cluster with later clocks replaced new writes

- **Found by:** an independent tester (a model).
- **How it showed:** The backup's clocks were 45 s ahead. A put and a delete during the restore both lost to its rows.
- **Cause:** The nodes waited for the backup's time only before they ingested, after the check that the cluster is empty.
- **Fix:** The command waits before that check until every new write is above the cut, or refuses if that takes longer than `--retry-seconds`.
- **Cost:** A restore of a backup that has just ended waits about a second.
- **Test:** `RepositoryFailureTest.refusesToRestoreABackupFromTheFuture`.
