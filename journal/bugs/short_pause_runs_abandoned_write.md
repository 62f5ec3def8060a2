# An abandoned write won after a pause of under 5 s

- **Found by:** an independent tester (a model).
- **Symptom:** After the first fix of [paused_node_runs_abandoned_write](paused_node_runs_abandoned_write.md), a `SET` still
  won after a pause of 3 s, if the pause began as it arrived or 1 MB followed it.
- **Cause:** A short pause counted only once the end of the input had been seen, and the write started before that.
- **Fix:** Every pause of 250 ms makes its start the contact time of the connections with commands, until a second has passed
  and the socket has been read for 250 ms with no end. Their writes read their keys first. If one has changed, the write
  waits for that decision instead of failing.
- **Cost:** For a second after such a pause each Redis write takes one more read, and one to a changed key waits for up to
  about a second; not measured.
- **Test:** `PipelineOrderTest.keepsAWriteFromDuringAPauseIfTheEndOfTheInputWaitsBehindData`, `ClientPresenceTest`.
