# A token that was exported during an outage was refused a shard whose survivor had all its writes

- **Found by** an independent tester (a model).
- **How it showed:** 8 s into a two-group outage, `exportToken()` failed at once or returned a shard dot. A second export gave a token with no dot.
- **Cause:** the compaction stopped after one reply if no dot was younger than 3 s, but a node starts a handoff only when it is first asked.
- **Fix:** it polls until the context fits or 3 s have passed. `compactSession` also reports a copy of a session that fits, which a concurrent
  operation cannot enlarge.
- **Cost:** each export of a session with too many unreachable writes takes 3 s.
- **Test:** `TokenBudgetTest.waitsForTheHandoffOfOldDots` and `reportsACopyThatLaterOperationsDoNotEnlarge`.
