# Refused cache reads delayed a client's hopeless requests

- **Found by:** an independent tester (a model), on node processes. It came with the [fix of the cache's gap check](cache_hit_skips_gap_check.md), and was never released.
- **Symptom:** after a restart in an outage, one hot key made each write of an unwritable key fail after 2 s instead of 4 ms. Replicas refused 69 cache reads a second for that key.
- **Cause:** the replica refused the cache's read with `RECOVERING`. A client takes that for a node that has just started, and retries it.
- **Fix:** the replica answers with no value and nine placeholder dots (`CachePrecondition`). No cache serves a hit that adds more than eight, so released clients miss too, and then evict the key.
- **Cost:** none measured.
- **Test:** `RestartGapTest.refusesTokenOfLostPeriodAtClientWithHotKey`.
