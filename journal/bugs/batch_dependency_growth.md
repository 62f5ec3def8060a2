# A session that only wrote batches grew without bound

- **Found by** an independent tester (a model).
- **How it showed:** every 165th to 190th batch of 100 keys failed with `TOO_MANY_DEPENDENCIES` on a healthy cluster.
- **Cause:** a batch added its dots to the session, and discarded the replies' compaction of the earlier ones.
- **Fix:** the reply to the last saved write replaces the context that the batch began with, as the reply to a single write does.
- **Cost:** none.
- **Test:** `WriteTest.dropsTheReplicatedWritesOfEarlierBatches`.
