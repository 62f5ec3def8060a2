# Wrong wall clocks refuse a session that crosses a partition

- **Found by** an independent tester (a model).
- **How it showed:** one of two live halves restarted with clocks 2 minutes ahead. The other refused its tokens with the permanent
  `TOKEN_FROM_FUTURE`, whose remedy is to drop the causal past, although they worked after the heal.
- **Cause:** each half that restarts by itself starts its own cluster time.
- **Fix:** partial. While any node is not live, the error is the retryable `VERSION_AHEAD`, whether the client or a node finds the token ahead.
  **The session is still refused until the heal.** Its write needs a version and a position above the token's, so the half would have to
  step its time forward on the word of a token. It cannot tell that token from an invented one, which could then move the time by any amount.
- **Cost:** an invented future token also gets the retryable code while a node is down.
- **Test:** `StaleStateTest.refusesAFutureTokenPermanentlyOnlyIfAllNodesAreLive` and `reportsANodesRefusalOfAFutureContextInTheSameWay`.
