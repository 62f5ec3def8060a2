# `backup verify` exited 2 for a backup without its manifest

- **Found by:** an independent tester (a model).
- **How it showed:** The manual promises status 1 for any damage, but a missing `manifest.json` gave the status of a wrong
  argument.
- **Cause:** `readManifest` threw `IllegalArgumentException`.
- **Fix:** It is an `IOException`, like a missing part. Only a path that is not a directory exits 2.
- **Cost:** None.
- **Test:** `BackupDirectoryTest.refusesAnEditedOrMissingManifestAndAUsedDirectory`.
