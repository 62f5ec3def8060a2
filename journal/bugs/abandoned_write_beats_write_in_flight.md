# An abandoned Redis write beats a later one that is still being replicated (open for long pipelines)

- **Found by:** the author of [command_outlives_disconnection](command_outlives_disconnection.md) (a model), from reading, and then shown on node processes.
- **Symptom:** A client left during a `SESSION RUN` of four writes, and wrote the last key again at a distant site. The old value won.
- **Cause:** A write's version must exceed the position of the write before it, so it cannot be dated at the disconnection. It read its key
  first, but the later write, with a lower version, had not reached that replica. The limit of 5 s was also not checked again after the read.
- **Fix:** The read waits until the frontier has passed the new version by the time that a write needs to reach a replica: half the longest
  round trip, and 20 ms. Every step checks the limit of 5 s. `AbandonedWriteTest` shows it.
- **Cost:** Up to 1.5 s of the 5 s go to these waits, so less of a long abandoned pipeline runs. Connected clients wait only in the second after a pause.
- **Still open:** Only the writes that begin in the first 1.5 s wait. Each version is above the previous write's position, so each write needs a
  wait of its own. Waiting at every write was tried (`ClientPresence.FRONTIER_WAIT_NANOS` of 5 s): with round trips of 30 and 60 ms, only 21 and 22 of 300 `SET`s
  then ran after their client had closed, and `RedisConformanceTest.runsTheCommandsOfAClientThatClosesWithoutReading` failed. A full fix must either
  drop those commands or run them for longer than 5 s. A later write that takes longer than the allowance to reach any reachable replica is not seen either.
- **Test:** `testing/known-bugs/run abandoned_write_beats_write_in_flight`, which is expected to fail.
