# An import of the previous release lost to `restore --lost-shards`

- **Found by:** an independent tester (a model).
- **How it showed:** A part that ran after the restore exited 0, and 14 of its items kept the values of the backup.
- **Cause:** That release had left the purge horizon one below the import, and a horizon never falls, so restored items got the
  import's timestamp; see [lost_shards_overwrites_import](lost_shards_overwrites_import.md).
- **Fix:** The restore refuses to fill a damaged range while such an import is unfinished, and names it.
- **Cost:** The import must be finished or cancelled first.
- **Test:** `LostItemsTest.refusesToRestoreAtTheTimestampOfAnUnfinishedImport`.
