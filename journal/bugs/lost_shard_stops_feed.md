# One lost shard failed the feed of all shards

- **Found by:** an independent tester (a model).
- **How it showed:** After two nodes were removed by force, each `FEED READ` was `DATA_LOST`, with no changes of the intact shards.
- **Cause:** Any permanent error of a shard failed the whole call.
- **Fix:** `DATA_LOST` is listed among the page's failures.
- **Cost:** None.
- **Test:** `FeedTest.readsTheOtherShardsWhileOneIsLost`.
