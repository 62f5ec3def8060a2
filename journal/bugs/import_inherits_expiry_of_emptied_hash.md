# The expiry of an emptied hash deleted imported fields

- **Found by:** an independent tester (a model), who checked the [partition mask](../partition-mask.md).
- **Symptom:** A hash's last field was deleted before its expiry. A field that an import then brought expired at that time.
- **Cause:** Only the next put ended the expiry, and an import's puts could not: the transaction's result would replace the header that the import brings after the fields.
- **First fix:** The origin of a delete ends the expiry of an empty hash after its reply. That missed concurrent deletes, transactions and outages.
- **Fix:** [The origin of an imported field](../imported-hashes.md) ends it with a plain write at the import's lowest version, which the file's header replaces.
- **Tests:** `ImportedHashTest.fieldImportedIntoHashThatTransactionHasEmptiedIsPermanent`, `EmptiedHashTest.fieldImportedIntoEmptiedHashIsPermanent`.
- **Cost:** One lookup for each imported field and each delete with a sort key, and a search for a field if the hash has an expiry.
