# Redis sockets without a password locked users out

- **Found by:** an independent tester (a model).
- **Symptom:** Sockets that finished the TLS handshake and sent nothing used up `max_connections` of both ports.
- **Cause:** The quota was charged when the socket was accepted.
- **Fix:** On a secured node a Redis socket counts among the pending handshakes, of which the oldest is closed at their
  limit, until its first successful `AUTH` or `HELLO`. Until then it is read 4 KiB at a time, within the memory that the
  limit on connections allows for, so it does not exhaust the client buffers either.
- **Cost:** A full secured node refuses a Redis client at `AUTH` instead of at the connection.
- **Test:** `ConnectionQuotaTest.countsARedisSocketOnlyOnceItHasAuthenticated`.
