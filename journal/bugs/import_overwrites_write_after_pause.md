# An import overwrote Redis writes that a node had received just after a pause

- **Found by:** an independent tester (a model).
- **Symptom:** An import began during a pause of 4 s. It overwrote 13 and 19 of 20 `SET`s and `DEL`s that were sent and acknowledged after the pause.
- **Cause:** For a second after a pause, writes were dated at its start, so that abandoned ones lose. An import's versions are only a second before its own start.
- **Fix:** A write that can still be acknowledged is dated at most 0.5 s ([now 0.25 s](abandoned_write_beats_write_after_pause.md)) before the node read it. If its client may have left before that, it waits until the
  socket has been read to its end. If that does not decide, as for a half-closed client or a backlog, it waits for the frontier and reads its key first.
- **Cost:** In the second after a pause, a write whose session has no recent past waits for up to the rest of that second. An abandoned write whose socket was not reset
  now loses to the writes from during the pause by that read, and no longer by its version. It is refused if [unreachable replicas may have such a write](abandoned_write_beats_write_of_failed_origin.md).
- **Test:** `ImportDuringPauseTest`, `ClientPresenceTest.datesAWriteAtItsArrivalWhileItCanBeAcknowledged`, `boundsTheBackdatingOfACommandFromABacklog`.

`ImportDuringPauseTest` later failed twice under load, and led to [a second cause](pause_backdates_redis_write.md).
