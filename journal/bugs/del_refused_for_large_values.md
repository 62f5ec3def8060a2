# DEL refused more than 64 MiB

- **Found by:** an independent tester (a model).
- **Symptom:** `DEL` of a hash of 70 fields of 1 MiB failed with `FRAME_TOO_LARGE`.
- **Cause:** It read all items with their values, as one snapshot.
- **Fix:** `KeyDeletion` scans page by page, keeps only the keys, and deletes them in batches of 1 MiB.
- **Cost:** A field that is added during a long `DEL` may be deleted too. Speed was not measured.
- **Test:** `KeyDeletionTest`.
