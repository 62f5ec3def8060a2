# A half-closed client's commands were dropped with no error

- **Found by:** an independent tester (a model).
- **Symptom:** While the client buffers were full, a client that sent 100 `SET`s and closed its sending side got 9 replies
  and an orderly end of the stream.
- **Cause:** The code that turns the truncation's error into a reply was in a branch that never ran.
- **Fix:** `CommandInput` returns that error as the command after the last complete one. Two related faults were fixed with
  it. Netty 4.2 cannot add a half-closed socket to epoll again, which ended the replies where the socket's buffer was full;
  `HalfClosedFlusher` registers it before each flush. A client that sent a large pipeline before it read was closed as
  stalled; the node now buffers its input once its replies fill their buffer, and logs `resp_replies_unread` if it still has to
  close it.
- **Cost:** A flush to a half-closed socket registers it again; not measured.
- **Test:** `ReplyQueueTest.endsTruncatedInputWithItsError`, and in `RespCommandsTest`
  `sendsAHalfClosedClientMoreRepliesThanTheSocketHolds` and `answersAClientThatSendsALargePipelineBeforeItReads`.
