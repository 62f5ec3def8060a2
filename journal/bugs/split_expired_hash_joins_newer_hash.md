# The fields of an expired hash that an import split joined a newer hash (fixed for new exports)

- **Found by:** its author (a model), while fixing [the loss](import_of_expired_hash_deletes_new_hash.md) that the same steps caused.
- **Trigger:** An import in parts has the fields of a hash in one part, and its header, which has expired, in another. The key has a newer hash from before the import.
- **Effect:** The expired fields became fields of the newer hash, and replaced those of the same names.
- **Cause:** The fields' part could not know the expiry, and the header can mask them only together with the stored fields.
- **Fix:** An export has the expiry in each field's line (`ExportWriter`), so every part skips the hash.
- **Tests:** `ImportInputTest.omitsFieldsOfExpiredHashWhoseHeaderIsInAnotherPart`, `ExportWriterTest`.
- **Cost:** 48 bytes a line, which the command line of 0.4.0 rejects. An export makes one more pass if a hash with an expiry exceeds 16 MiB.
- **Not fixable for exports of 0.4.0:** their part with the fields equals one of a permanent hash. The part that begins with the expired hash is refused, so the import does not succeed (`ImportInputTest.isExpectedToFailToOmitFieldsOfExpiredHashInSplitExportOfRelease040`).

**Checked by an independent reviewer (a model):** a part alone cannot tell, and the test shows the old fields. But to refuse such parts where the key has a stored hash would break no promise of the brief, and was not tried.
