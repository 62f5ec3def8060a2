# TLS half close after handshake (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** a Redis client sends commands and half-closes directly after its TLS 1.3 handshake.
- **Symptom:** no reply on about 6% of connections of a busy node.
- **Cause:** `setAutoRead` in `TlsHandshake.passToPort` fails with `ENOENT`, probably because Netty has removed the half-closed socket from epoll.
- **Status:** No fix is finished. Proposal: Handle that state as `HalfClosedFlusher` does.
- **Test:** `testing/known-bugs/run tls_half_close_after_handshake`, which is expected to fail.
