# An abandoned pipeline of 1 MB overwrote its client's later write

- **Found by:** an independent tester (a model), from a limit in the manual.
- **Symptom:** a client sent 1 MB and a `SET` to a paused node, half-closed, and wrote the key at another node. The abandoned `SET` won in 3 of 3 trials.
- **Cause:** the half-close waited in the client's kernel behind the full receive window. That kernel acknowledged the replies, which counted as a proof that the client had not closed. After the half-close had arrived, delayed input also counted as sent on its arrival.
- **Fix:** an acknowledged reply proves only that the client is present. Only a drained socket, or more data than a send buffer holds, raises the [contact time](../redis-contact-time.md#a-backlog). A connection that writes is read ahead at once, so that its socket drains.
- **Tests:** `PausedNodeWriteTest.keepsALaterWriteIfAHalfClosedPipelineWaitsInTheKernelOfItsClient`, and the tests of backlogs in `ClientPresenceTest`.
- **Cost:** a pipeline of writes is buffered up to 32 MiB, while under a quarter of `client_buffer_bytes` is used, or three eighths if a write waits. Beyond that each write reads its key first, and gets `TIMEOUT` if another connection has changed it since the contact time.
  Once that time is 5 s old, such a write also needs a frontier that caps no replica of its key, or a quorum for transactions. The speed of such pipelines was not measured.
