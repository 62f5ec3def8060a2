# An import in parts made the fields of an expired hash permanent

- **Found by:** an independent tester (a model).
- **Symptom:** A hash whose fields lay beyond 4 GiB of one part, and whose header began the next, returned without an expiry.
- **Cause:** Timestamps grow with the offset in a file, and an expired header masked only up to its own.
- **Fix:** An imported header that has expired masks all timestamps of the import.
- **Test:** `JsonLinesTest.expiredHeaderMasksTheFieldsOfEveryPart`.
- **Cost:** None.
