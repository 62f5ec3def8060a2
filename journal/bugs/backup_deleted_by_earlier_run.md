# A failing backup deleted another run's backup

- **Found by:** an independent tester (a model).
- **How it showed:** A backup stalled before its first file, and was repeated into the same directory. When the first process
  continued, it failed, and deleted the complete backup of the second.
- **Cause:** The cleanup deleted every `part-*` and `manifest.json`, whoever had written them.
- **Fix:** `BackupWriter` writes under names that are unique to the run, creates each final name exclusively, and deletes only
  what it has created. A marker file would not do: an operator may empty the directory before the second run, and a killed run
  would leave it behind. An export likewise no longer replaces the regions file of an export that finished first.
- **Cost:** One rename for each part; not measured.
- **Test:** `BackupDirectoryTest.keepsTheBackupOfAnotherRunWhenARunInTheSameDirectoryFails`.
