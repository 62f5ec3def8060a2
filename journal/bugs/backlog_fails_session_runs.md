# A connected client's long pipeline of SESSION RUNs failed

- **Found by:** an independent tester (a model).
- **Symptom:** Of 12,000 runs of 12 distant writes each, thousands failed with "may have left", with no fault.
- **Cause:** Behind a [backlog](backlog_hides_disconnection.md), only a reply shows that the client is connected. The oldest run took over 5 s, and then waited for its own reply.
- **Fix:** The reply to `SESSION RUN` begins with four known bytes. After 4 s without a reply the node sends the next of them, and its TCP acknowledgment is the evidence.
- **Cost:** The writes of a silent backlog still read their keys first, so such a pipeline is slower than short ones. A single run that takes over about 20 s behind a backlog still fails.
- **Checked:** An error for the whole run after its first byte would close the connection. By reading, only an internal exception causes one: the header is declared after the token is accepted, and later failures are elements of the reply.
- **Test:** `ClientPresenceTest.probesASilentBacklogBeforeItsContactTimeExpires`, `ReplyQueueTest.sendsTheHeaderOfAPairOnceAfterProbes`.
