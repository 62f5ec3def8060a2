# After a suspension, the Java client's cache served a value that had expired 17 s before

- **Found by:** an independent tester (a model).
- **Symptom:** A client's machine was suspended for 20 s with its clocks stopped. A new session then read a cached login that had expired meanwhile.
- **Cause:** The cache measured a reply's age on the monotonic clock. No clock of the machine need show a suspension, so a check of the wall clock is no fix either.
- **Fix:** A get of a cached value that will expire waits for a refresh that is sent after the get began. Concurrent gets share one. A flag in the reply marks a field whose hash will expire.
- **Rejected on paper:** Not caching such values, which would send a hot key's whole load to its replicas.
- **Tests:** `CacheAdmissionTest.servesNoValueThatHasExpiredDuringASuspension` and `concurrentReadsOfAnExpiringValueShareTheirRefreshes`.
- **Cost:** Such a get takes one to two round trips. Multi-gets, and clients with a timeout under 1.2 s, read such values from a replica. The cache of a Redis port is unchanged, since its node's replicas share its clock.
