# A repository restore overwrites a transaction on a field

- **Found by** an independent tester (a model): `HINCRBY` succeeded, and the field later had the value of the backup.
- **Cause:** rule V4 consulted the hold's keyspace filter, which is empty for a restore from a repository, and incomplete until every part of an import has begun.
- **Fix:** V4 covers the keyspaces of such a restore, and all keyspaces while a part has not named its own.
- **Test:** `ResultVersionTest.refusesAFieldDuringARepositoryRestore`, and `refusesAFieldUntilEveryPartOfAnImportHasNamedItsKeyspaces`.
- **Cost:** those transactions get `VERSION_EXPIRED` for about a minute.
