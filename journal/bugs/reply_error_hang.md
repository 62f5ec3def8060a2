# An `Error` while the client processed a reply left its operation without an outcome

- **Found by** an independent tester (a model).
- **How it showed:** by reading `NettyConnection.deliverReply`. A second form showed in a test, where an exception in every tick suspended all deadlines.
- **Cause:** an operation leaves the table of timers before its reply is processed, and the timers were the last step of a tick.
- **Fix:** the operation fails with `OVERLOADED` if the JVM throws while it completes; a write is then indeterminate. Timers run also if
  the rest of the tick throws. If the heap stays exhausted, reporting the failure can fail too.
- **Cost:** none.
- **Test:** `DeadlineTest.failsAnOperationWhoseReplyExhaustsTheHeap` and `endsAnOperationAlthoughATickThrows`.
