# Hedges nearly doubled a client's requests

- **Found by** an independent tester (a model).
- **How it showed:** 800 large scans caused about 700 more requests, against the promised 5%.
- **Cause:** the budget began with 2,000 hedges and gained 100 a second. A node that was busy for 10 ms counted as silent, which needs no budget.
- **Fix:** `HedgePolicy` starts with 5 hedges and gains only the 5%. A node must be silent for 100 ms. A reply that is 500 ms late draws on
  the former allowance, because a client with few requests could otherwise not leave a node that answers only pings.
  The retry budget keeps its allowance too: without it, a single operation could not retry through a short outage.
- **Cost:** once the budget is empty, a request leaves a silent node after 100 ms, and a stalled one after 500 ms, in place of 20 ms.
- **Test:** `RoutingTest.hedgesOneInTwentyReadsOfANodeThatIsOftenBusy` and `leavesANodeThatAnswersOnlyPingsAfterTheHedgesAreUsedUp`.
