# Reads of expiring keys cause a false `DATA_LOST`

- **Found by** an independent tester (a model): after two sites had rebooted, a token was refused although nothing was lost.
- **Cause:** a stable read that found a value expired by its context inherited that whole context, which can be a bound that no session has had.
- **Fix:** it inherits only the frontier, and waits until that has reached the expiry (E3).
- **Test:** `TransactionExpiryTest.inheritsNoMoreThanTheFrontierForAnExpiryThatOnlyTheContextHasPassed`, and `ExpiryTest.passesAnExpiryToAStableReaderOnlyThroughTheFrontier`.
- **Cost:** while its frontier is stalled below an expiry that the session has passed, a replica refuses that key to Redis connections without a token.
