# A pause of under 5 s failed the pipeline of a connected client

- **Found by:** an independent tester (a model).
- **Symptom:** After the fix of [short_pause_runs_abandoned_write](short_pause_runs_abandoned_write.md), a pause of 3.7 to 4.6 s
  failed up to 15,954 pipelined `SET`s with `TIMEOUT`. After a first repair, one still failed after each pause of over 4.5 s.
- **Cause:** For a second after a pause the contact time was reset to its start, even after the client had accepted replies. Only a
  second reply, 0.5 s later, showed that the first had caused no reset, and the write that waited for this held that reply back.
  A write that had found the contact time expired also did not look again.
- **Fix:** A pause no longer moves the contact time before the last reply that is known to have caused no reset. Its TCP acknowledgment
  also shows that. A write waits for it until 9 s after the start of the pause, and repeats its check when the contact time advances.
- **Cost:** If no reply is outstanding at the pause and the socket cannot be read to its end, one write still fails, now after up to 9 s.
  On node processes, no write was refused after pauses of 4.4, 4.6 and twice 4.85 s. After 4.85 s, the one in flight exceeded its own timeout.
- **Test:** `ClientPresenceTest.keepsAnUnreadOpenSocketThatAcceptsRepliesAfterAShortPause`, `datesASecondPauseAtTheLastConfirmedReply`,
  `trustsAnUnreadSocketAfterAPauseOnceItsReplyIsAcknowledged`.
