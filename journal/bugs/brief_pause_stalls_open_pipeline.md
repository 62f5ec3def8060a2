# A brief pause stalls a contended bulk load, and fails one write

- **Found by:** an independent tester (a model), on node processes. A regression of 472a0523.
- **Symptom:** an open pipeline of 12 MB exceeded the read-ahead, and another client wrote its next key during a pause of 80 ms. That write got `TIMEOUT` after 8.9 s.
- **Cause:** the key has changed, so the write waits for evidence that its client is connected. No reply is outstanding, and the input cannot be read to its end.
- **Status at 448517e1:** open. The commit stays, because the node sees the same when the client has left, and that [lost a write](abandoned_pipeline_wins_after_brief_pause.md). Refusing at once would remove the stall; that was not tried.
- **Fix:** [The contact time](../redis-contact-time.md) replaced the detection of pauses. The rest of this entry describes commit 448517e1.
- **Test:** `PausedNodeWriteTest.acceptsALongPipelineWhoseFirstKeyChangedDuringABriefPause`.
