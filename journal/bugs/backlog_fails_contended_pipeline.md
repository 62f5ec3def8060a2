# A connected client's large pipeline stalled and failed at a slow write to a changed key

- **Found by:** an independent tester (a model).
- **Symptom:** A pipeline of 10 MB deletes a hash that is 250 ms away, and that another client keeps writing. Each `DEL` waits for 9 s and fails with `TIMEOUT`.
- **Cause:** The end of the input may wait behind the [backlog](backlog_hides_disconnection.md), so the other client's write may be this client's own later one.
  Only a reply could show that it is still connected, and the `DEL` holds back the next reply.
- **Tried:** The write behind a refused one now waits for the acknowledgment of that error, and no longer fails too
  (`ClientPresenceTest.waitsOnceForTheAcknowledgmentOfARefusal`). No byte of the reply to `DEL` is known in advance, so none can be
  [sent early](backlog_fails_session_runs.md). Writing without the evidence would lose acknowledged writes again.
- **Fix:** No evidence is needed. A command that had arrived by the last reply is concurrent with every write since, so it is dated at that reply, does not
  read its key, and loses to the other write. Before, that rule applied only for 250 ms after the reply.
- **Cost:** None known. A command that has itself read a write from after the last reply must win over it, and so [still needs the evidence](backlog_fails_del_of_changed_hash.md).
- **Test:** `ClientPresenceTest.datesAWriteAtAnOldContactTimeOnlyIfItHadArrivedByThen`.
