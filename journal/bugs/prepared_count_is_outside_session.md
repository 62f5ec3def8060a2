# A package's count came from a read outside its session

- **Found by:** an independent tester (a model), on node processes. No release had this bug.
- **Symptom:** In a partition, `DEL` returned 1 after a failover, and the session then missed the write that preceded the deleted key.
- **Cause:** `SESSION PREPARE` returned no token.
- **Fix:** It returns one, and every attempt of the write runs with it.
- **Cost:** None measured.
- **Test:** `CallTimeTest.returnsATokenThatCoversTheReadsOfADryRun`, and `test_write_carries_token_of_its_count`.
