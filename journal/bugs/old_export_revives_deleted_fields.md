# The command line of release 0.4.0 exported the fields of a deleted hash

- **Found by:** an independent tester (a model).
- **How it showed:** At feature level 6, its `export` exited with 0 after a `DEL` of 3,000 fields, and the file had 1,978 of them.
- **Cause:** That program converts the nodes' segments itself, and does not know the partition tombstone. It would misread a repository of level 6 in the same way.
- **Fix:** An export task names the command's highest level, and a node refuses a lower one. A backup at level 6 raises its repository to `format_version` 2, which that release refuses.
  Its `backup create` into a repository is refused too, since it would not raise the version.
- **Cost:** A schedule must run the new release before `topology upgrade`. The old `export --source` of a salvaged volume is not refused, and still has this bug.
- **Test:** `RepositoryFailureTest.refusesAnExportOfACommandThatNamesNoFeatureLevel`, and the version in `purgesTombstonesAfterTheRetentionAlthoughEveryAttemptFails`.
