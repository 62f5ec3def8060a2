# `rolling-restart` stopped a second of four replicas, and so all transactions of the shard

Found by an independent tester (a model).

**How it showed** With one of four replicas down, `rolling-restart` restarted the others. Meanwhile `SET` succeeded and every `INCR` got `NOT_ENOUGH_REPLICAS`. `status` called the shard writable.

**Cause** `StopCheck` and `StatusBuilder` knew only the two copies of a plain write. A transaction needs all replicas but one.

**Fix** `Shard.countRequiredVotes` defines the quorum for the protocol and for both. A step waits while it would take the quorum from a shard; a replica that has yet to copy its register does not count.
Each replica reports whether it votes, and `status` names the writable shards without a quorum and the nodes that they wait for.

**Tests** `StopCheckTest.keepsThreeOfFourReplicasForTransactions` and `waitsUntilARebootedReplicaVotesAgain`; `StatusBuilderTest.namesTheNodeForWhichTheTransactionsOfAWritableShardWait`.

**Cost** Beside a dead node, its peers in shards of four or five replicas are skipped. The status has two more fields. A node of release 0.4.0 counts as a voter while it answers.
