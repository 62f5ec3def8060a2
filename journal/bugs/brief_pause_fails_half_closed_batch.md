# A pause of 80 ms failed a whole half-closed batch of `SESSION RUN` calls

- **Found by:** an independent tester (a model), on node processes, in a check of the fix for [large_abandoned_write_at_other_paused_node](large_abandoned_write_at_other_paused_node.md).
- **Symptom:** 200 calls on new keys arrived half-closed during the pause. In 5 of 12 rounds, 78 to 200 got `TIMEOUT` after 5 s, instead of two.
- **Cause:** Every 0.5 s the node refused whichever concurrent call polled first. Replies keep their order, so that error was not sent and probed nothing.
  The other calls waited until the contact time expired.
- **Fix:** Only the call at the head of the reply queue is refused.
- **Safety:** The other calls wait instead of failing. The conditions under which they write are unchanged, and they still expire after 5 s.
- **Cost:** None added. The first two calls still fail.
- **Test:** `AbandonedWriteTest.refusesOnlyTheFirstTwoCallsOfAHalfClosedBatchFromAPause`.
