# An import that 0.4.0 has begun cannot be continued (open)

- **Found by:** an independent tester (a model).
- **Symptom:** "the input has changed", for an unchanged file with a hash that had expired. The command line of 0.4.0 does finish it, and the message says so.
- **Cause:** The reader rewrites an expired header before the input's digest is computed.
- **Tried and undone:** The writer rewrote it, and a continued import sent the expired headers, because 0.4.0 may have written their fields. Those [masked the fields of another import](continued_import_masks_other_import.md).
  At level 5, or beside a stored field, the expired fields also stayed for good. The refusal prevents both.
- **Test:** `JsonLinesTest.isExpectedToFailToLeaveAnExpiredHeaderUnchanged`.
- **Fixed beside it, found by reading:** in concatenated exports, an expired header was sent although a later one replaced it (`ExpiredHashesTest.omitsExpiredHeaderThatALaterOneReplaces`).
