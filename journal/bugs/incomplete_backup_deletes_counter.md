# `restore --lost-shards` deleted a counter that the backup had missed

- **Found by:** an independent tester (a model).
- **How it showed:** An `INCRBY` was acknowledged just before two replicas paused and a backup was taken. A later merge with that backup deleted the counter at the intact replica.
- **Cause:** The backup's proof reached its cut, although the streams of the paused nodes ended earlier. A transaction's result has a purge horizon as its timestamp, so the proof covered it.
- **Fix:** The proof ends at the position up to which the backup has every write. Repositories already had it, as their cursor. A directory records it in `format_version` 3; an older one proves deletes only up to its lowest purge horizon.
- **Cost:** A new manifest format, from level 6. With an older directory, a salvaged source is refused as outdated more often.
- **Test:** `RepositoryRestoreTest.keepsAResultThatABackupHasMissedWhileTwoReplicasWerePaused`, `BackupRowsTest`.
