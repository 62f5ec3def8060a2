# A lost shard stops the Redis writes of a wiped site (open)

- **Found by:** a tester (a model).
- **Symptom:** two replicas of a shard lose their disks, one of them the only node of its site. That site refuses writes without a token to intact shards too. Writes with a token succeed.
- **Cause (by reading):** the site has lost its session's past, and [recovers it from the frontier](../../docs/site-session.md#recovery), which does not pass the streams of the lost shard.
- **Not attempted:** a fix.
- **Test:** `ShardLossTest.isExpectedToFailToWriteWithoutATokenAtAWipedSite`.
