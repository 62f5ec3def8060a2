# Rebuilt hosts created their shard again

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** the three hosts of a shard were lost with their `started` directories, and started again with empty ones. The writer got "not found" for 52 of 52 keys, and no loss was reported.
- **Cause:** only shard peers could expose a rebuilt host. With three sites, the n-th nodes share shards only with each other.
- **Fix:** a frontier whose limit for a founder is above its start position proves that the shard has existed (`ShardCreator`). A node with a `NEW` replica takes the frontier of any site that it hears.
- **Cost:** none measured. No format or protocol changes.
- **Test:** `ShardLossTest.refusesAShardWhoseHostsWereAllRebuiltAndHaveNoOtherPeer`.
- **What remains:** if the rebuilt nodes hear no other node in the second before they create the shard, they have the same state and inputs as a new cluster whose other nodes have not started.
  Closing that means that no shard is created until every node of the map has started once.
