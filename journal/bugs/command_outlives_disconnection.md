# A long command overwrote what its client wrote after leaving

- **Found by:** an independent tester (a model).
- **Symptom:** A `DEL` of 200 remote keys or a `SESSION RUN` of 150 writes went on for 20 s after its client had closed the
  socket, and destroyed a later acknowledged write.
- **Cause:** Only commands that had not started were dropped, and only after a failed write to the socket. Until then a
  closed socket looks half-closed.
- **Fix:** `ClientPresence` tracks the last time at which the client is known to have waited: the end of its input, or a
  reply that a later one shows was not answered with a reset. `MutationWriter` applies three rules to every write. None
  starts over 5 s after that time. Its version is dated at that time, in retries and batches too. If its causal past is
  later, so that the version cannot be, it first reads its keys and fails if another connection has changed one. `DEL` scans
  32 keys at a time.
- **Cost:** A half-closed client gets `TIMEOUT` for the writes that follow 5 s without a reply, and, before it has accepted
  replies for 0.5 s, for a pipelined write to a key that another client has just changed. Those writes take one more read.
  Speed was not measured. See also [abandoned_write_beats_write_in_flight](abandoned_write_beats_write_in_flight.md).
- **Test:** `PipelineOrderTest`, `ClientPresenceTest`.
