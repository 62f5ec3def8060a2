# An import that 0.4.0 had begun could not be continued

- **Found by:** an independent tester (a model).
- **Symptom:** "the input has changed", for an unchanged file with a hash that had expired.
- **Cause:** The reader rewrote an expired header before the input's digest was computed.
- **Fix:** The writer rewrites it (`ExpiredHashes`). A continued import also sends the expired headers, because 0.4.0 may have written their fields.
- **Also fixed, found by reading:** in concatenated exports, an expired header was sent although a later one replaced it, and would have masked all imported fields of the hash.
- **Tests:** `JsonLinesTest.leavesAnExpiredHeaderUnchanged`, `ImportInputTest.masksExpiredHashWhoseFieldRelease040HasWrittenBeforeAnInterruption`, `ExpiredHashesTest.omitsExpiredHeaderThatALaterOneReplaces`.
- **Cost:** A continued import writes two rows for each expired hash, which a sweep removes.
