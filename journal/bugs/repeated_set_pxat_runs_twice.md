# A repeated `SET PXAT` took effect twice

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** The repetition undid a `PERSIST` and an `INCR` that had followed its first attempt.
- **Cause:** The attempts had different versions: each node used its own wall offset, and turned a passed expiry into a delete.
- **Fix:** Under `AT` an expired put stays a put, and the time of [`SESSION PREPARE`](../repeated-calls.md) carries the offset.
- **Cost:** Without that offset, which needs feature level 6, the repetition fails as indeterminate.
- **Test:** `CallTimeTest.appliesARepeatedWriteWithAUnixTimeOnce`.
