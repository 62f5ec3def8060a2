# `restore --lost-shards` overwrote newer, intact values of an import

- **Found by:** an independent tester (a model).
- **How it showed:** While an import was unfinished, a damaged partition was filled from a backup. 1,986 of 2,000 imported values
  went back to those of the backup.
- **Cause:** An old item in a damaged range gets the first timestamp above the purge horizon. A hold kept the horizon one below
  the import, so that was the import's own timestamp, and the restored id was higher.
- **Fix:** A hold keeps the horizon two below, so a restored item also loses to what the import writes later. An earlier release
  may have left the horizon one below, so an item is also dropped if a survivor has that first timestamp and is no restored item.
- **Cost:** None.
- **Test:** `LostShardRestoreTest.fillsARangeThatIsDamagedOnEveryReplicaAndKeepsItsNewerRows`, `LostItemsTest`.
