# With the largest timeout, `connect()` failed at once

- **Found by** an independent tester (a model).
- **How it showed:** `setTimeout(Duration.ofMillis(Long.MAX_VALUE))` gave `UNREACHABLE` on a healthy cluster.
- **Cause:** the deadlines overflowed.
- **Fix:** `EngineConfig` reduces the timeout and the return period to a century.
- **Cost:** none.
- **Test:** `DeadlineTest.worksWithTheLargestDurations`.
