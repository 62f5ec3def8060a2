# The first of two offers ended the refusal of a write that only the second had

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** four replicas had two forks. After `accept-loss`, the writer read the older value for about 0.4 s.
- **Cause:** a regression of the fix for [a shard with one fork](fork_of_other_shard_blocks_offer.md). Any copied offer satisfied a shard dot, but forks offer one after another.
- **Fix:** an offer satisfies it only in a shard that has never recorded a loss, which has at most one fork (`ReadPrecondition`).
- **Cost:** in any other shard the writer waits until the origin's gaps have closed in all its shards.
- **Test:** `SuccessiveOffersTest`.
