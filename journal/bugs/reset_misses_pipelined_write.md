# A read behind RESET missed a pipelined write

- **Found by:** an independent tester (a model).
- **Symptom:** A pipeline of `MSET`, `RESET` and `GET` returned the value from before the `MSET`.
- **Cause:** `RESET` replaced the connection's state, which was the only record of a result that the site's past did not
  include yet.
- **Fix:** `ConnectionSession` keeps the past of its unshared results apart from the session's mode, so it survives `RESET`
  and `SESSION RESET`.
- **Cost:** None known; not measured.
- **Test:** `PipelineOrderTest.readsBehindAResetWhatThePipelineWroteBeforeIt`.
