# A pause of under 5 s failed the pipeline of a connected client

- **Found by:** an independent tester (a model).
- **Symptom:** After the fix of [short_pause_runs_abandoned_write](short_pause_runs_abandoned_write.md), a pause of 3.7 to 4.6 s
  failed up to 15,954 pipelined `SET`s with `TIMEOUT`.
- **Cause:** For a second after a pause the contact time was reset to its start, even after the client had accepted replies.
- **Fix:** A pause no longer moves the contact time before the last reply that is known to have caused no reset.
- **Still open:** That evidence takes 0.5 s, so writes still fail after a pause of about 4.5 to 5 s. In one run, none failed
  after 3.7, 4.0 and 4.3 s, and one after 4.6 s. A grace period of 2 s for open sockets was written and dropped: it would let
  a write start over 5 s after a disconnection that waits behind unread data.
- **Cost:** Not measured.
- **Test:** `ClientPresenceTest.keepsAnUnreadOpenSocketThatAcceptsRepliesAfterAShortPause`, `datesASecondPauseAtTheLastConfirmedReply`.
