# The writes of a client that had left won, if the end of its input waited behind unread commands

- **Found by:** an independent tester (a model).
- **Symptom:** A client sent a large pipeline, got no reply for 0.7 s, closed its socket and wrote 60 of the keys again. The abandoned writes overwrote 26 to 44.
- **Cause:** The node had stopped reading, so the end of the input stayed in the client's kernel, and with no reply there was no reset. The client counted as connected.
- **Fix:** One rule covers a backlog and the second after a pause: while the end of the input may be hidden, a client counts as connected only for 250 ms after a
  reply. Then the contact time is that reply, until the client's kernel has acknowledged another or the backlog has been read.
- **Cost:** The writes of a backlog that gets no replies read their keys first. A connected client is refused if one command gives no reply for 5 s, or meets a changed key,
  while more input waits than the node reads ahead. The writes of a client that leaves within 250 ms of a reply run unchecked until the next. Speed was not measured.
- **Test:** `ClientPresenceTest.datesABacklogAtItsLastReplyAlsoAfterTheReset`, `trustsASocketWhoseBacklogHasBeenRead`.
