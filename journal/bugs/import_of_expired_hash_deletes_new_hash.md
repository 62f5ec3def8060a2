# An import of an expired hash deletes the fields of a newer hash under its key

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run import_of_expired_hash_deletes_new_hash`, which is expected to fail.

**Kind** loss, silent and permanent.

**Trigger** No fault. Export while a cart has a time to live. The cart expires, and its user starts a new, permanent one. Import the export, as docs/backup.md advises "to bring old values back into the same cluster".

**Expected** The field `new`, which was written after the expiry and is not in the file, stays. **Got** `Imported 3 items`, and the hash is empty.

**Runs** 2 of 2 (94758584). **Control** 0 of 1. **0.4.0** has it too (1 of 1).

**Cause** The file's header row is imported as a plain write. Its passed expiry is applied at the import's time (`JsonLinesFile.extendPassedExpiry` sets `clearedThrough` to the import's last timestamp), so it masks every stored field, not only the imported ones.

**Fix to try** Import neither the reserved rows nor the fields of a hash whose expiry has passed. For parts, an export could give each field its `expires_at`. See also import_revives_expired_fields.
