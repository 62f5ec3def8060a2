# `HRANGE` and `FEED READ` did not charge their fields

- **Found by:** an independent tester (a model).
- **How it showed:** One `SESSION RUN` that repeated either over 10,000 fields of 900 bytes stopped the node with `OutOfMemoryError`.
- **Cause:** They charged only the values. `FEED CURSORS` charged nothing, and a script's snapshot no keys.
- **Fix:** Each item that is kept is charged with its whole key and its overhead (`ReadResult.countBytes`).
- **Cost:** Such calls get `OVERLOADED` sooner.
- **Test:** `FeedAdmissionTest.chargesTheFieldsOfRangesAndChanges`.
