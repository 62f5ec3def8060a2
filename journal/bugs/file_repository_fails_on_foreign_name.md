# A file server's own entries failed the commands of a repository

- **Found by:** an independent tester (a model).
- **How it showed:** With `.nfs0001` in a segment, or `backups/.snapshot`, `prune`, `create`, `list` and `verify` exited with status 1.
- **Cause:** The listing returned every entry, and the check of the names in manifests then refused them.
- **Fix:** The listing skips the entries that are no names of objects.
- **Cost:** None.
- **Test:** `StoreErrorsTest.listsEveryObjectButNoEntryOfAFileServer`.
