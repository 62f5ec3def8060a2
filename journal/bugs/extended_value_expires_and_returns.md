# An extended value expires and returns

- **Found by** an independent tester (a model): a session read the value, nothing, and the value again.
- **Cause:** the extension was evaluated before the expiry, and got its position one round later, after it.
- **Fix:** the leader withdraws such a decision. From feature level 6, replicas withhold the expiry while a recovered one is open. [One case remains](../one-expiry-time.md#what-remains).
- **Test:** `TransactionExpiryTest.refusesAnExtensionThatWouldGetItsPositionAfterTheExpiry`, and `showsNoExpiryThatTheDecisionOfAFailedLeaderExtends`.
- **Cost:** an extension within one round trip of the expiry finds the key absent. After a leader's failure, reads of that key are refused until the next leader has published the decision.
