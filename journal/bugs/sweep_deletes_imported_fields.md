# A sweep during an import deleted the fields that the import brought later

- **Found by:** an independent tester (a model), who checked the [partition mask](../partition-mask.md).
- **Symptom:** A hash was deleted or expired, and an import that began 5 s later reached it after two minutes. The imported fields were lost. Release 0.4.0 lost those of an expired hash too.
- **Cause:** The tombstone of a masked field is a transaction's result, which V2 raises to the common settled position, and so above the import's versions.
- **Fix:** Sweeps write nothing while an import or a restore is unfinished.
- **Test:** `HashSweepTest.deletesNoFieldOfLaterImport`.
- **Cost:** The feed delivers expiries, and the deletes beyond a hash's first 1,022 fields, only after the import.
