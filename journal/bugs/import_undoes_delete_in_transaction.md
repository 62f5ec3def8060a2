# An import undoes a transaction's delete

- **Found by** an independent tester (a model): `GETDEL`, and deletes in scripts and in `MULTI`, succeeded before the item had arrived.
- **Cause:** the delete of an absent item wrote nothing, so there was no tombstone, and nothing for rule V4 to refuse.
- **Fix:** a delete step always writes its tombstone.
- **Test:** `ResultVersionTest.refusesTheDeleteOfAnAbsentItemThatAnImportMayBring`.
- **Cost:** such a delete takes two round trips instead of one, and is refused for about the first minute of an import.
