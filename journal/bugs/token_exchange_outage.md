# With one site down, a Java client refused every recent token of another user

- **Found by** an independent tester (a model).
- **How it showed:** 20 of 20 imports failed with `REPLICA_BEHIND` after about 100 ms, and succeeded half a second later.
- **Cause:** the import waited for the frontier by being refused and retried. During an outage, the client takes that code for a lasting refusal.
- **Fix:** `TokenExchange` polls every 50 ms for up to 3 s, as the Redis port does, and each poll is a new operation.
- **Cost:** a token that depends on an unreachable write is refused after 3 s, and no longer sooner.
- **Test:** `TokenExchangeTest.waitsForTheFrontierDuringAnOutage`.
