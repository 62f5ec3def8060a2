# A part of an import was refused as changed after a partition

- **Found by:** an independent tester (a model).
- **How it showed:** Two parts of one import began on the two sides of a partition. After the heal, the later one could never
  continue.
- **Cause:** The digest of [import_changed_file_elsewhere](import_changed_file_elsewhere.md) covered the timestamps, which the
  merge of the two holds lowers.
- **Fix:** It covers only keys, values and version ids. At the lower timestamp, the last line of a key would lose to an earlier
  line that the first run has saved. `MergedImport` therefore reads each repeated key of such an import, and writes those at the higher
  timestamp.
- **Cost:** Only a merged import reads keys first; see [merged_import_large_values](merged_import_large_values.md). Not measured.
- **Test:** `ImportInputTest.continuesAtTheEarlierStartOfAnImportThatAlsoBeganAcrossAPartition`.
