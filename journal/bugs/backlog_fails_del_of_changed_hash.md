# Behind a backlog, a DEL fails if it finds a field that was written since the last reply

- **Found by:** the author of the fix for [backlog_fails_contended_pipeline](backlog_fails_contended_pipeline.md) (a model), on node processes. It is the remainder of that bug.
- **Trigger:** The same pipeline in a connection's own session, whose scans return a write without dependencies on arrival. By reading, also a `DEL` of so many keys that the frontier passes the last reply.
- **Cause:** A `DEL` that has counted the field must win over it. If its client has left, and wrote that field itself, it must lose. Only a reply tells these apart, and the `DEL` holds back the next.
- **Tried:** Scanning only up to the frontier while there is a backlog. One of three runs still had a failure, probably of the first `DEL`, which starts before the backlog is known.
  It does not help a long `DEL`, and changes which concurrent fields survive, so it was not kept.
- **Considered:** Dating the `DEL` at the last reply anyway would return 1 for a field that survives. Sending the reply's first byte early leaves no way to report a failed write.
- **Fix:** [The contact time](../redis-contact-time.md) replaced the detection of pauses. The rest of this entry describes commit 448517e1.
  A pipeline that exceeds the node's buffers is refused again, since [its client may have half-closed](abandoned_pipeline_overwrites_later_write.md).
- **Tests:** `DistantHashTest.deletesAHashThatAnotherClientWritesBehindABacklog` (4 MB), and `appliesOrRefusesEachWriteOfAPipelineThatExceedsTheBuffers` (40 MB) for the refusal.
