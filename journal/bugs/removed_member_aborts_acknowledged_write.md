# A restarted origin aborts an acknowledged write after its follower's removal

- **Found by:** seed 1090 of `SITE_SESSION`, once that scenario had suspensions. They are not the cause.
- **Symptom:** An origin lost power with an acknowledged put and a later imported field, both without a logged decision. The only follower that held them lost its disk,
  and was removed as dead. The origin restarted, aborted both, and served the older value to the writer.
- **Cause:** `UndecidedImports` took the promises of all live peers for a fence. The dead member, which had acknowledged the writes, was no longer among them.
- **Fix:** Beside a dead member, only a fence that a peer has in force counts. Without one, the stream resumes once every live peer has answered, and aborts nothing.
- **Wrong guesses:** A clock of the suspended node, the split of the shard, and the fence of `StreamRecovery`.
- **Test:** `UndecidedImportTest.keepsTheWritesThatAMemberAcknowledgedBeforeItsRemoval`.
