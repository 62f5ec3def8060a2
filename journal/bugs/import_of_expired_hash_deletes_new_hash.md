# An import of an expired hash deleted the fields of a newer hash under its key

- **Found by:** an independent tester (a model).
- **Symptom:** A cart was exported and expired, and its user started a permanent one. An import of the export emptied it. Release 0.4.0 did so too.
- **Cause:** The file's header was a plain write, whose passed expiry masked every stored field.
- **Fix:** The command skips a hash that had expired at the import's start. An import in parts still sends the header, which [the origin](../imported-hashes.md) drops if it would delete a stored field.
- **Tests:** `ImportInputTest.omitsHashThatHadExpiredAtItsStart`, `ImportedHashTest.expiredHeaderDeletesNoStoredField`.
- **Cost:** Memory for the keys of the file's expired hashes. [One case](split_expired_hash_joins_newer_hash.md) has become a wrong answer in place of the loss.
