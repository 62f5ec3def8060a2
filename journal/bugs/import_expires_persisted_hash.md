# An import's expiry deleted a hash that was persisted after the import began

- **Found by:** an independent tester (a model).
- **Symptom:** A session wrote a field and ran `PERSIST` during an import. The import then brought the hash's expiry, which deleted the field.
- **Cause:** `PERSIST` of a hash without an expiry wrote nothing that the imported header could lose to.
- **Fix:** It writes the header of a hash that has a field, as a transaction writes the tombstone of an absent item. Its reply is still 0.
- **Test:** `ImportedHashTest.importedExpiryLosesToLaterPersistOfPermanentHash`.
- **Cost:** Such a `PERSIST` takes two round trips in place of one, and can be refused in an import's first minute like any write of a transaction.
