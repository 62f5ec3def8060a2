# Reads failed at idle replicas while the cache answered the client's other reads

- **Found by:** an independent reviewer (a model), who ran the engine's tests with the cache on, as it is by default.
- **How it showed:** All replicas shed requests for 200 ms. Of 3,000 reads that had begun then, 2,641 failed with `OVERLOADED` 2.5 s later,
  although the replicas were idle. Without the cache none failed. It was shown on the engine's test cluster only.
- **Cause:** Each operation adds a fifth of a retry to the client's budget, but a cache hit added nothing. Once the key was cached, the
  waiting reads had only the constant 100 retries a second.
- **Fix:** A hit counts as an operation. The client thus has the same budget as without the cache.
- **Cost:** Retries can exceed a fifth of the requests that reach nodes, but not of the application's. Not measured.
- **Test:** `OverloadTest.refusesNothingWhenAllReplicasShedBriefly`, with `HOT_KEYS`.
