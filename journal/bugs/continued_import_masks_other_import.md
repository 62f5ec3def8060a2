# An expired header masked the fields of an earlier import

- **Found by:** an independent tester (a model).
- **Trigger:** An import in parts, or a continued one, has an expired hash. An earlier, unfinished import then brings a field of that hash.
- **Cause:** The expired header masks all versions up to its import's start.
- **Fix:** A continued import sends no such header ([that change is undone](import_of_release_cannot_continue.md)). A part sends it only if its lines lack `hash_expires_at`, and is then refused while an earlier import is unfinished.
- **Test:** `ExpiredHashesTest.sendsExpiredHeaderOnlyForPartsThatCannotKnowItsExpiry`.
- **Cost:** That refusal, for split exports of 0.4.0.
