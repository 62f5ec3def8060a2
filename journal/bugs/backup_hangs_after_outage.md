# A backup never ended if the cluster answered again just after `--retry-seconds`

- **Found by:** an independent tester (a model).
- **How it showed:** all nodes paused while no export ran, and resumed during the search that spanned the timeout. The command then polled without end, and kept its hold on purges.
- **Cause:** the fix of the backup's retry timeout started no task after the deadline, but reported the deadline only while a problem lasted.
- **Fix:** a backup with no running task fails when its deadline has passed, with the last problem.
- **Cost:** none.
- **Test:** `RetryTimeoutTest.endsABackupWhoseClusterAnswersOnlyAfterTheTimeout`.
