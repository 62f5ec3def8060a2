# One lost shard failed the feed of all shards

- **Found by:** an independent tester (a model).
- **How it showed:** After two nodes were removed by force, each `FEED READ` was `DATA_LOST`, with no changes of the intact shards.
- **Cause:** Any permanent error of a shard failed the whole call.
- **Fix:** A lost shard refuses a feed with the retryable `RECOVERING`, so it is listed among the page's failures. The first fix listed every `DATA_LOST` there. A consumer whose own session had that error then never replaced it, and never caught up, as about 7 of 1,500 simulator seeds showed.
- **Cost:** None.
- **Test:** `FeedTest.readsTheOtherShardsWhileOneIsLost` and `failsTheWholeReadOfASessionFromBeforeAnAcceptedLoss`.
