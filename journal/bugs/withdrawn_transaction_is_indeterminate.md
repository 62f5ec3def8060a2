# A withdrawn transaction was reported as indeterminate

- **Found by:** the simulator, in 6 of the seeds 40000 to 40439 of `SLOW_NODES` at 354e3515.
- **How it showed:** "awaits the decision of a plain write to the transaction's keys; the transaction may still take effect". A client cannot repeat such a transaction without a receipt.
- **Cause:** The leader withdraws a decision that has missed a plain write, which takes one round. A request that reached its deadline during that round was answered at once, when the next leader could still have published it.
- **Fix:** `PartitionQueue` defers such a refusal until that round has ended. It is then definite, and the client tries again. If the round times out, the leadership ends and the answer is indeterminate as before.
- **Cost:** The refusal comes up to one round later.
- **Test:** `ConsensusTest.refusesDefinitelyOnceItsDecisionIsReplaced`.
