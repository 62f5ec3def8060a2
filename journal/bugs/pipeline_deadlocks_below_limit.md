# A pipeline with large commands and large replies deadlocked

- **Found by:** an independent tester (a model).
- **Symptom:** After the fix of [half_closed_input_dropped_silently](half_closed_input_dropped_silently.md), a client that
  sent 28 MB before it read 28 MB was closed as stalled.
- **Cause:** That fix paused reads at 1 MiB of unsent replies and buffered the input instead. The input then took the memory
  that its own replies needed. Limiting and trimming that buffer only moved the deadlock.
- **Fix:** Replies are buffered first, as before, and the input only once they have reached their limit, which is now at most
  seven eighths of the client buffers. Spare capacity of the input is freed when a command lacks memory.
- **Cost:** Below 37 MiB of client buffers, a connection can buffer an eighth less of its replies.
- **Test:** `RespCommandsTest.answersAPipelineWhoseCommandsAndRepliesAreBothLarge`.
