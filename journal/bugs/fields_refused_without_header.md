# A rewritten field is refused in a lost shard, and behind an unreachable batch (open)

- **Found by:** a reader of the code (a model).
- **Trigger:** A field has been written again, but its shard is lost, or its session depends on an unreachable batch of its partition.
- **Effect:** Its get is refused, although a key without a sort key is served. Release 0.4.0 served it to Java clients, which ignored a hash's expiry.
- **Cause:** The missing write may be an `EXPIRE`, which also covers later fields. Neither a loss nor a dot says whether it is.
- **Rejected:** Serving the field, which could show it after its expiry. A dot that marks plain batches would end the second refusal, and needs a new format of tokens.
- **Tests:** `PartitionMaskReadTest.isExpectedToFailToServeRewrittenFieldOfLostShard` and `isExpectedToFailToServeRewrittenFieldBehindUnreachableBatch`.
