# A purchase succeeds after a stock of 0 was acknowledged, during a topology change

- **Found by** an independent tester (a model): with no fault, 17 of 669 purchases were applied while a keyspace's replica count changed.
- **Cause:** each step of a change ends the shard's leadership, also between a decision's first round and its withdrawal. The next leader [published it unchecked](leader_change_misses_acknowledged_put.md).
- **Fix and cost:** those of [logged votes](../logged-votes.md). A decision names its voters, so they are counted correctly under the changed shard.
- **Tests:** `LoggedVoteTest.dropsSuchADecisionAfterAChangeOfTheShard` and `LoggedVotesTest.countsOnlyTheVotersOfTheProposal`.
