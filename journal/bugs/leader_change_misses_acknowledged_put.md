# A purchase succeeds after a stock of 0 was acknowledged, if its leader is killed

- **Found by** an independent tester (a model): one kill of a leader oversold 18 of 100 products.
- **Cause:** voters accepted a decision although they reported a write that it had missed. Only the old leader would have withdrawn it, and the new one published it unchecked.
- **Fix:** from feature level 6, [voters log whether their report was empty](../logged-votes.md). A new leader drops a decision that no quorum can have validated.
- **Tests:** `LoggedVoteTest`, and the simulator's `TransactionChecker`, which now compares every published result with the writes that were acknowledged before its transaction began.
- **Cost:** about 8 bytes for each open decision, and a record in a batch that is written anyway. A transaction takes a second round if a voter has any plain write of its keys that the leader lacks, even an older one.
