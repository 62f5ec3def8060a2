# A Redis client that half-closed directly after its TLS handshake got no reply

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** On a busy node, about 6% of such TLS 1.3 connections were closed without a reply.
- **Cause:** The handshake thread registered the socket with the node's loop, and only then added the listener that passes it to its port. If the loop polled
  the socket in between, Netty saw the half-close and removed the socket from epoll. Enabling reads then failed with `ENOENT`.
- **Fix:** The listener is added before the registration, so it runs in the same task.
- **Cost:** None.
- **Test:** `TlsHandshakeTest`.
