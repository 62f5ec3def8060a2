# A connected client's large pipeline stalls and fails at a slow write to a changed key (open)

- **Found by:** an independent tester (a model).
- **Symptom:** A pipeline of 10 MB deletes a hash that is 250 ms away, and that another client keeps writing. Each `DEL` waits for 9 s and fails with `TIMEOUT`.
- **Cause:** The end of the input may wait behind the [backlog](backlog_hides_disconnection.md), so the other client's write may be this client's own later one.
  Only a reply could show that it is still connected, and the `DEL` holds back the next reply.
- **Tried:** The write behind a refused one now waits for the acknowledgment of that error, and no longer fails too
  (`ClientPresenceTest.waitsOnceForTheAcknowledgmentOfARefusal`). No byte of the reply to `DEL` is known in advance, so none can be
  [sent early](backlog_fails_session_runs.md). Writing without the evidence would lose acknowledged writes again.
- **Test:** `testing/known-bugs/run backlog_fails_contended_pipeline`, which is expected to fail.
