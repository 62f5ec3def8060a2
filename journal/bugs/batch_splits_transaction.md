# A transaction and a concurrent atomic batch each win at one of their shared keys

- **Found by** an independent tester (a model): with no fault, 12 and 34 of 40 listings had the transaction's price and the batch's currency.
- **Cause:** each result has the version of its own base, and the batch's version lay between the two.
- **Fix:** from feature level 6, such a decision has a [guard](../guards.md). Either the transaction runs again after the batch, or the batch is refused and takes a new version.
- **Tests:** `GuardTest`, `GuardRetentionTest`, and the simulator's `TransactionChecker`.
- **Cost:** a transaction that writes several keys, of which one has had a plain write in the last 42 s, waits for the farthest replica's vote instead of the nearest one's. A conflicting write whose version cannot change fails.
