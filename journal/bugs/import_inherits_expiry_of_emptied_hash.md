# The expiry of an emptied hash deleted imported fields

- **Found by:** an independent tester (a model), who checked the [partition mask](../partition-mask.md).
- **Symptom:** A hash's last field was deleted before its expiry. A field that an import then brought expired at that time.
- **Cause:** Only the next put ended the expiry, and an import's puts cannot: the transaction's result would replace the header that the import brings after the fields.
- **Fix:** The origin of a delete ends the expiry of an empty hash after its reply.
- **Test:** `EmptiedHashTest.fieldImportedIntoEmptiedHashIsPermanent`.
- **Cost:** One lookup for each delete with a sort key, and a search for a field if the hash has an expiry. The reply waits for neither.
- **Still open:** The expiry remains for an import if the last fields were deleted concurrently or by a transaction, or if that attempt failed, as with two replicas down.
