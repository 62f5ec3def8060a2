# A half-closed Redis client got no replies over TLS

- **Found by:** an independent tester (a model), on node processes, also through HAProxy.
- **Symptom:** A client sent commands and `close_notify`. Its writes were saved, and it got no reply.
- **Cause:** Netty's engine for BoringSSL closes both directions when it receives `close_notify`. The connection also did not take that alert as the end of its input.
- **Fix:** The Redis and HTTP ports use the JDK's engine, which keeps the other direction open in TLS 1.3. TLS 1.2 requires it to close both.
- **Rejected:** Withholding the alert from the engine. In TLS 1.3 it looks like two bytes of data.
- **Cost:** In one run each on a busy host, a node's first `ECHO` of 4 MiB took 243 ms instead of 59, and the next five 44 to 71 ms instead of 36 to 47. Small commands and handshakes were not measured.
- **Test:** `RespSecurityTest.answersAClientThatHasSentCloseNotify`.
