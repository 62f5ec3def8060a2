# A Java client failed to import other users' tokens at 300 a second

- **Found by** an independent tester (a model).
- **How it showed:** on a healthy cluster, 697 and 895 of 7,500 imports failed with `REPLICA_BEHIND`.
- **Cause:** the wait for the frontier consisted of retries, which used up the retry budget of all operations.
- **Fix:** that of [token_exchange_outage](token_exchange_outage.md): the polls do not draw on the budget.
- **Cost:** one request every 50 ms for each waiting import.
- **Test:** `TokenExchangeTest.waitsForTheFrontierAtAHighRate`.
