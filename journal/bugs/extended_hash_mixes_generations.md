# The fields of an expired hash return beside those of its successor

- **Found by** an independent tester (a model): a session read an extended hash as empty, and wrote a new field.
- **Cause:** that of [an extended value](extended_value_expires_and_returns.md), for the header.
- **Fix:** the same.
- **Test:** `TransactionExpiryTest.refusesAnExtensionThatWouldGetItsPositionAfterTheExpiry`, and `showsNoExpiryThatTheDecisionOfAFailedLeaderExtends`.
- **Cost:** the same.
