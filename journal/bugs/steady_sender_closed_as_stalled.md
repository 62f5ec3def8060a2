# A client that sent a command at a constant rate was closed after 1 s while others' requests were refused

- **Found by:** an independent tester (a model), on node processes with the heap of a 1 GiB host.
- **How it showed:** Beside four readers of 28 MiB, a `SET` of 20,000 bytes that took 3 s to send was closed without a reply, 5 of 5 times.
- **Cause:** Both ports counted the short timeout for a memory shortage from a request's first byte. The fix of [slow_readers_block_large_replies](slow_readers_block_large_replies.md)
  made that timeout apply more often. It also limited the time to authenticate.
- **Fix:** The short timeout counts from the last received byte. The whole request, and authentication, have the stall timeout.
- **Cost:** In a shortage, a client that trickles bytes keeps an incomplete request for up to 10 s instead of 1 s.
- **Test:** `RespAdmissionTest.closesOnlyAnIdleSenderWhileTheAccountIsExhausted`, `ClientFrontendTest.closesAConnectionWithAnIncompleteFrameOnlyIfItIsIdleOrPastTheStallTimeout`.
