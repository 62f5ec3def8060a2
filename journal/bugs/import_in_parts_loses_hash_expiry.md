# A put between two parts of an import makes an imported hash permanent (open)

- **Found by:** an independent tester (a model).
- **Trigger:** `split` separates a hash's fields from its header. The header's part runs first, and a session then puts a field.
- **Effect:** The hash has the imported fields and the new one, and no expiry.
- **Cause:** The put's origin finds an expiry and no field, and ends the expiry as that of an emptied hash.
- **Considered:** Keeping an expiry whose header belongs to an unfinished import. A hash that was imported and then emptied looks the same to the put's check, which sees no tombstones, and would lose its new field.
- **Test:** `ImportedHashTest.isExpectedToFailToKeepExpiryAcrossPutThatPrecedesTheImportedFields`.
