# Single reads of large values exhausted the heap

- **Found by:** an independent tester (a model).
- **Symptom:** 200 connections that read values of 4 MiB, one at a time, stopped a node.
- **Cause:** A hedged attempt that was still in flight kept its operation reachable, and through its callback the reply that
  had already been sent and was no longer charged.
- **Fix:** A slot drops its reply when it is sent, an `Execution` and its callbacks drop their continuations when they have
  run, and `MultiGet` and `RangeRead` drop their results when they end. A page of a scan is charged or dropped within the
  event that delivers it.
- **Cost:** None known; not measured.
- **Test:** `ReplyQueueTest.keepsNoReplyThatItHasSent`.
