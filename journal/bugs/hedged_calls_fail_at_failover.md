# Hedged calls with a receipt failed when their leader became unreachable

- **Found by:** the rerun of an independent tester's (a model's) script.
- **How it showed:** All packets to a leader's port were dropped while 20 calls with receipts ran. None succeeded, in three runs: each failed as indeterminate with `UNREACHABLE`. Without hedging all 20 succeeded (one run).
- **Cause:** The hedging of da640c7f, which no release had. How it ends the calls was not traced.
- **Fix:** It is undone: no transaction is hedged. The bookkeeping for overlapping attempts stays for the next try.
- **Cost:** [The older bug](receipt_call_waits_for_failed_leader.md) returned, until a ping replaced the hedge.
- **Test:** `TransactionFailoverTest.hedgesNoCallWithAReceipt`, which only shows that there is no hedge.
