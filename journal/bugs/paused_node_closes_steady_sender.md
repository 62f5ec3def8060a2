# A paused node closed clients that were still sending

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** After a pause of 1.3 s during a memory shortage, 3 of 5 steadily arriving `SET`s were closed without a reply. The native port did the same.
- **Cause:** The stall checks of `RespConnection` and `ClientConnection` counted the node's pause as the client's silence. So did the limits for a whole
  request, for unread replies and for `AUTH`.
- **Fix:** All of them use the running time of `PauseDetector`, which stands still during pauses of 250 ms or more. The kernel's receive time would not
  cover a sender that has filled the receive buffer.
- **Cost:** A stalled client keeps its memory for as much longer as the node was paused.
- **Not covered:** The timers of the TLS handshake and of the native hello, before which a client has sent no request.
- **Test:** `StallDuringPauseTest`, `ClientFrontendTest.excludesAPauseOfTheLoopFromBothStallTimeouts`.
