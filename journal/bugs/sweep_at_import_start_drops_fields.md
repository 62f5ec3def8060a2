# A sweep in the seconds around an import's start made the import skip those fields

- **Found by:** an independent tester (a model).
- **Symptom:** 6,000 hashes expired by mistake, and their export was imported while the nodes swept them. The command succeeded, and 768 stayed absent.
- **Cause:** Sweeps pause only once they know the hold, and the import's versions are over a second older. `LaterResults` took a sweep's tombstone in between for a user's transaction.
- **Fix:** From feature level 6, a sweep's results have a reserved version id (`SweepVersions`), and `LaterResults` ignores them.
- **Rejected on paper:** Ignoring all tombstones of masked fields, since a user's delete must win. An old revision for a sweep's results, since the validity of snapshot reads depends on it.
- **Test:** `ImportedHashTest.winsOverSweepButNotOverTransactionBeforeItsHoldIsKnown`. Its first run showed that a second replica's sweep must keep the mark of the first.
- **Cost:** A new step type. A result that replaces a write of the last 10 s is unmarked, so an import still skips it in that window.
