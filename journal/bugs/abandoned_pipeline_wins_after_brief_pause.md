# The first write of an abandoned Redis pipeline won after a pause of 50 to 250 ms

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** During one node's pause of 180 ms, a client sent it 500 `SET`s of 1 KB, closed the socket, and wrote the first key at another node.
  16 of 20 acknowledged writes were overwritten.
- **Cause:** The end of the input waited in the client's kernel, behind the full receive buffer. A brief pause counted only once the node had seen that end,
  so the first write got the current time and checked no key.
- **Fix:** Input that may have filled the receive buffer during a brief pause is a backlog, and the contact time is the start of the pause. A write is dated at its arrival,
  waits for the frontier and reads its key. If that has changed, it waits until the socket shows whether the client is connected. The case now loses 0 of 20.
- **Safety:** The version is not below the arrival, so a connected client's write still beats those that were acknowledged before it was sent.
- **Cost:** After a pause of 50 ms, such a write takes a wait for the frontier and a read, or about 250 ms if all input has been read. Netty does not expose the count of unread bytes,
  so any read that fills its buffer (2 KiB or more) counts. If the key has changed since the pause began, or a replica has just failed, the write of a half-closed
  pipeline gets `TIMEOUT`, and so does that of an open one that exceeds the read-ahead, after up to 9 s.
- **Not covered:** By reading, a half-closed later write at a second node that is paused at the same time: each write may read the key before the other is sent
  ([open](write_abandoned_within_kernel_tick.md)). To refuse there would fail bulk loads that meet a garbage collection. A pipeline that is already getting replies
  keeps the limit of [backlog_hides_disconnection](backlog_hides_disconnection.md).
- **Test:** `AbandonedWriteTest.losesAtTheStartOfALongPipelineDuringABriefPause`, `ClientPresenceTest.checksTheKeyOnAnOpenSocketOnlyIfABriefPauseMayHaveFilledIt`,
  `endsTheBacklogOfABriefPauseOnceItHasBeenRead`, `trustsTheBacklogOfABriefPauseOnceAReplyIsAcknowledged`.
