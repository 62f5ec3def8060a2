# An import's expiry deletes a field that was written after its hash was emptied (open)

- **Found by:** an independent tester (a model).
- **Trigger:** After an import has begun, and before it reaches a hash with an expiry, a session deletes all of the file's fields by `HDEL` or `EXPIRE key 0`, and puts a new one.
- **Effect:** The imported expiry deletes the new field. With the import first, the empty hash would have lost its expiry.
- **Cause:** Nothing has written the header, and the origin of the imported header cannot know which fields the file has.
- **Fix to try:** `EXPIRE key 0` of an absent key writes the partition tombstone. For `HDEL`, the command would have to write a header only after it has seen one of its fields survive. Neither was attempted.
- **Test:** `ImportedHashTest.isExpectedToFailToEndImportedExpiryOfHashThatWasEmptiedDuringImport`.
