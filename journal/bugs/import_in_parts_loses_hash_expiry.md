# A put between two parts of an import made an imported hash permanent

- **Found by:** an independent tester (a model).
- **Trigger:** `split` separates a hash's fields from its header. The header's part runs first, and a session then puts a field.
- **Effect:** The import succeeded, and the hash had the imported fields and the new one, and no expiry.
- **Cause:** The put's origin finds an expiry and no field, and ends the expiry as that of an emptied hash. A stored hash that was emptied during an import had the same effect.
- **Fix:** Such a header is marked. [A field that arrives afterwards](../imported-hashes.md#emptied-hashes) is stored, and fails the import until a user has run `EXPIRE`, `PERSIST` or `DEL`.
- **Test:** `ImportedHashTest.refusesFieldOfHashWhoseImportedExpiryHasEndedUntilUserDecides`.
- **Cost:** The hash is permanent until then.
