# 600 half-closed clients lost commands with no error

- **Found by:** an independent tester (a model).
- **Symptom:** 422 of 600 connections ended with fewer replies than commands, and no error.
- **Cause:** That of [half_closed_input_dropped_silently](half_closed_input_dropped_silently.md).
- **Fix:** The same.
- **Cost:** None.
- **Test:** `ReplyQueueTest.endsTruncatedInputWithItsError`.
