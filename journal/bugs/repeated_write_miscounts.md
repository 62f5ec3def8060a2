# A repeated `DEL`, `HDEL` or `HSET` returned 0

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** The reply was lost, and the package's repetition returned 0 although the call had changed the key.
- **Cause:** The repetition counted on the state after its first attempt.
- **Fix:** The packages take the count from [`SESSION PREPARE`](../repeated-calls.md). A node answers `COUNT_UNKNOWN` in place of a count that may be false.
- **Cost:** A package of 0.4.0 gets an indeterminate error if its first attempt was stored, and its other repetitions take a linearizable read.
- **Test:** `CallTimeTest.countsARepeatedWriteOnlyIfItsFirstAttemptIsAbsent`, and `test_repeated_write_returns_count_from_before_its_first_attempt`.
