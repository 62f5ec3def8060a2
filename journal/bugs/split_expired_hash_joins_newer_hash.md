# The fields of an expired hash that an import splits join a newer hash (open)

- **Found by:** its author (a model), while fixing [the loss](import_of_expired_hash_deletes_new_hash.md) that the same steps caused.
- **Trigger:** An import in parts has the fields of a hash in one part, and its header, which has expired, in another. The key has a newer hash from before the import.
- **Effect:** The expired fields become fields of the newer hash, and replace those of the same names.
- **Cause:** The fields' part cannot know the expiry, and the header can mask them only together with the stored fields.
- **Considered:** [A mask over a range of times, and the expiry in each field's line](../imported-hashes.md#options). Each is a new format.
- **Test:** `ImportedHashTest.isExpectedToFailToMaskFieldsOfOtherPartsBesideStoredField`.
