# A resumed node ran an abandoned write over a later one

- **Found by:** an independent tester (a model).
- **Symptom:** A client sent `SET` to a paused node, timed out, and wrote the key at another node. The first node resumed 12
  s later, and its write won.
- **Cause:** The node counted from the moment at which it noticed the disconnection.
- **Fix:** `PauseDetector` finds the periods in which the loop did not run. An end of input that is read within a second
  after one is dated at its start. After a pause of over 5 s so is all input, because the end may wait behind unread data.
  The rules of [command_outlives_disconnection](command_outlives_disconnection.md) then apply.
- **Cost:** After a pause of over 5 s the node refuses Redis writes with `TIMEOUT` for a second, also on open connections. A
  command that the network delays, or a machine whose clock stops with it, cannot be detected.
- **Test:** `PipelineOrderTest.keepsAWriteFromDuringAPause`, `ClientPresenceTest`.
