# An import's expiry deletes a field that was written after its hash was emptied (open for HDEL)

- **Found by:** an independent tester (a model).
- **Trigger:** After an import has begun, and before it reaches a hash with an expiry, a session deletes all of the file's fields by `HDEL`, and puts a new one.
- **Effect:** The imported expiry deletes the new field. With the import first, the empty hash would have lost its expiry.
- **Cause:** Nothing has written the header, and the origin of the imported header cannot know which fields the file has.
- **Fixed for `EXPIRE key 0`:** It wrote nothing for an absent key. It now writes the tombstones of a `DEL`, so it takes two round trips, and can be refused in an import's first minute like any write of a transaction.
- **Rejected on paper:** Importing the header only after one of its fields has survived. `HDEL a`, `HSET a` leaves the same rows as `HSET a` alone, and only the first ends the expiry.
  An `HDEL` that writes a permanent header if its session sees no other field: a hash of which the file has further fields would never expire.
- **Fix to try:** A put into a hash that looks empty records that time during an import. The header follows its fields, and is skipped if all of them were deleted before that time. This needs a new row, and an order of the lines.
- **Tests:** `ImportedHashTest.importedHashLosesToLaterPassedExpiryOfAbsentKey` and `isExpectedToFailToEndImportedExpiryOfHashThatWasEmptiedDuringImport`.
