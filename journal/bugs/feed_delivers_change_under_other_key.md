# `FEED READ` delivered a change under the Redis key of another partition

- **Found by:** an independent tester (a model).
- **How it showed:** A Java client wrote the partition `carts/x` of the keyspace `redis`. A Redis consumer got it as the key `carts/x`, which names the keyspace `carts`.
- **Cause:** `FeedCommands` converted every key, while only `SCAN` checked that the result names the same partition.
- **Fix:** Both use `RedisKeys.hasRedisKey`, and omit the others.
- **Cost:** One more conversion for each change.
- **Test:** `FeedCommandsTest.omitsAChangeWhoseRedisKeyWouldNameAnotherKeyspace`.
