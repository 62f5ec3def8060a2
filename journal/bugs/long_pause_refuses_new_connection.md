# For a second after a long pause, new Redis connections could not write

- **Found by:** a model, as a lead.
- **Symptom:** After a pause of over 5 s, a write on a connection that was opened after the pause got `TIMEOUT`, "the client may have left".
- **Cause:** The node could not tell that connection from one that had waited in the listening socket's queue.
- **Fix:** The kernel reports the time of the handshake. A connection from after the pause is treated as after a short one: its write waits until the socket
  has been read to its end. It is not trusted at once, since a proxy may have held its command, and the end of its input, during the pause.
- **Cost:** It needs the epoll transport. On node processes such a write succeeded in 0.24 and 0.28 s, after pauses of 12 and 7 s, and one on a connection from the pause was still refused.
- **Test:** `ClientPresenceTest.trustsAConnectionFromAfterALongPauseOnceItHasBeenRead`.
