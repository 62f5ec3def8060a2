# An abandoned Redis write beat a later one that was still being replicated

- **Found by:** the author of [command_outlives_disconnection](command_outlives_disconnection.md) (a model), from reading, and then shown on node processes.
- **Symptom:** A client left during a pipeline, and wrote its keys again at a distant site. The old values won.
- **Cause:** A write's version had to exceed the position of the write before it, so it could not be dated at the disconnection. It read its key
  first, but the later write, with a lower version, had not reached that replica.
- **Tried first:** Waiting for the frontier before the read. Each version was above the previous write's position, so each write needed a wait of its own, and only 21 and 22 of 300
  `SET`s ran in the 5 s. Waiting only in the first 1.5 s left the bug for longer pipelines.
- **Fix:** A version only has to exceed those of its own key in the causal past, and the read under the session's context returns the highest. The write is
  therefore backdated to the disconnection, or to just above that version, and keeps all of its dependencies. A later write wins without being seen.
  A version that must be later still waits for the frontier, now at every write. The version is fixed by the check, so a compaction of the context before a
  batch or a retry no longer raises it.
- **Cost:** `Write` has a trailing flag, from feature level 3. At level 2 every write of an abandoned pipeline waits, so few of them run, and a compaction during an outage can still raise a version.
  A later write that is slower than the allowance of the wait can still lose to a version that could not be backdated. Speed was not measured.
- **Test:** `AbandonedWriteTest.losesToALaterWriteAtAnyIndexOfALongCommand`, `keepsTheOrderOfItsOwnWritesOfOneKey`, and `WriteTest.keepsAMappedVersionWhenTheCompactionBeforeABatchRaisesItsContext`.
