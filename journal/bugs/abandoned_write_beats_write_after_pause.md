# An abandoned Redis write beat a later one from the same pause

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A client abandoned a `SET` at a node that was paused for under 5 s, reconnected, and wrote the key again. The second `SET` got `OK`, and lost.
- **Cause:** The node treated both writes as possibly abandoned, and gave them the same backdated timestamp, so the random part of the versions decided.
  Each read the key before the other was sent. Only one branch of `MutationWriter` waited to learn that the second socket was open.
- **Fix:** A write that arrived after its contact time is no longer treated only as one that must lose.
  - It waits until its socket has been read, in every branch. An open socket then gives it the current time.
  - If that does not decide (a half-close, a backlog, repeated pauses), it is dated at its arrival instead of up to 0.5 s before.
    For a half-closed socket that is the kernel's time, which orders the writes of two nodes that were paused together. Without it, up to 10 of 20 later writes were lost there.
  - Such writes are sent after their versions were chosen, so the frontier does not show them to each other. `DelayedWrites` does, and the second is refused.
  - A connection recognizes its own writes by their whole version, since two connections can choose the same timestamp.
- **Cost:** After every pause of 250 ms or more, Redis writes wait for about a second, unless their connection has just had a reply. A half-closed client waits for the
  frontier instead, and gets `TIMEOUT` if another connection has written the key, or if a replica has just failed. Throughput was not measured.
- **Later change:** The fix for [a large abandoned write at a second paused node](large_abandoned_write_at_other_paused_node.md) refuses the half-closed writes of a pause.
- **Test:** `AbandonedWriteTest.losesToALaterWriteFromTheSamePause`, `losesToAHalfClosedLaterWriteAtAnotherPausedNode`, `ClientPresenceTest.tellsLaterWritesFromEarlierAndOwnOnes`.
