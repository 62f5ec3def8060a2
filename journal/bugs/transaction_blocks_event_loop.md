# One `MULTI` blocks two nodes for 30 s

- **Found by** an independent tester (a model): it had 4,000 `EXISTS` of a hash with 9,000 fields.
- **Cause:** each step, and each `NotWrittenAfter`, listed the whole partition again.
- **Fix:** the live items and the digest are built once, and each write updates them (`ItemIndex`).
- **Test:** `TransactionEvaluatorTest.readsEachRowOnlyAFewTimesForAllSteps`.
- **Cost:** the digest has changed, so `EXEC` fails if its `WATCH` ran at a leader of release 0.4.0 and it does not.
