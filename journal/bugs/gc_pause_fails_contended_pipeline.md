# A pause of 0.4 s stalled a connected client's pipeline, and failed a write

- **Found by:** an independent tester (a model).
- **Symptom:** With another client writing the same keys, a stream of `SET`s got no reply for 4.4 s after the pause, and then `TIMEOUT`.
- **Cause:** A write to a changed key waited for evidence of its client. That took two replies, and the write held back the second.
- **Fix:** The TCP acknowledgment of one reply is that evidence; see [backlog_hides_disconnection](backlog_hides_disconnection.md). In one run the longest gap was then 0.5 s, with no error.
- **Cost:** It needs the epoll transport. Elsewhere the second reply remains the only evidence.
- **Test:** `ClientPresenceTest.trustsAnUnreadSocketAfterAPauseOnceItsReplyIsAcknowledged`.
