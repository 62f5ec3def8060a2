# Concurrent feed reads of several shards stopped their node

- **Found by:** an independent tester (a model).
- **How it showed:** 100 connections that read a full copy exhausted a heap of 384 MiB within 15 s.
- **Cause:** The engine kept each shard's page until the slowest shard had answered, and the Redis port charged them only then.
- **Fix:** Each page is charged when it arrives. A refusal ends the call and drops its pages.
- **Cost:** None measured.
- **Test:** `FeedAdmissionTest.chargesEachShardsPageWhileADistantShardIsOutstanding`.
