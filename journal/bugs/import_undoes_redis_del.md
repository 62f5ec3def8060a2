# An import undid a Redis DEL

- **Found by:** an independent tester (a model).
- **Symptom:** 100 of 100 hashes that were deleted during an import came back with the fields that the import reached later.
- **Cause:** `DEL` wrote tombstones only for the fields that it could see, so a later imported field had nothing to lose to.
- **Fix:** `DEL` also writes an ordinary tombstone at a reserved sort key. The origin of an imported or restored item with a
  sort key reads it first, and writes a tombstone instead of the value if it is newer (`PartitionTombstones`). An origin may
  admit an item before that tombstone reaches it. While an import is unfinished, `DEL` therefore waits until the frontier has
  passed its tombstone, then until it has passed that moment, and deletes the imported fields in a second scan.
- **Cost:** One more write for each key of a `DEL`, one read for each imported item with a sort key, and two waits for the
  frontier in a `DEL` while an import is unfinished; not measured. No format changes. See also
  [import_across_partition_undoes_del](import_across_partition_undoes_del.md).
- **Test:** `KeyDeletionTest.winsOverTheFieldsThatAnImportWritesDuringItAndAfterIt`.
