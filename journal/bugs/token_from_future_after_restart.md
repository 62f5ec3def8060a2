# Wrong wall clocks refuse a session that crosses a partition

- **Found by** an independent tester (a model).
- **How it showed:** one of two live halves restarted with clocks 2 minutes ahead. The other refused its tokens with the permanent
  `TOKEN_FROM_FUTURE`, whose remedy is to drop the causal past, although they worked after the heal.
- **Cause:** each half that restarts by itself starts its own cluster time.
- **Fix, without a reboot:** the machine's monotonic clock outlives the process. Each node keeps a reading of it and of cluster time in shared memory, and the next process uses that instead of its
  wall clock until it has the time. The half then continues the time of the other, and no token is trusted.
- **After a reboot** the fix is partial. While any node is not live, the error is the retryable `VERSION_AHEAD`, whether the client or a node finds the token ahead.
  **The session is still refused until the heal.** Its write needs a version and a position above the token's, so the half would have to
  step its time forward on the word of a token. It cannot tell that token from an invented one, which could then move the time by any amount.
- **Cost:** an invented future token also gets the retryable code while a node is down. One more small file in `/dev/shm`, written when the time has moved 10 ms against the monotonic clock.
  A cluster time that is behind the wall clocks is no longer corrected by restarting all processes.
- **Tests:** `ClockAndIdentityTest.servesASessionThatCrossesAPartitionAfterOneHalfHasRestartedWithWrongClocks` and `VolatileTimeFileTest`. The script now reboots the half, and is expected to fail.
  For the error, `StaleStateTest.refusesAFutureTokenPermanentlyOnlyIfAllNodesAreLive` and `reportsANodesRefusalOfAFutureContextInTheSameWay`.
