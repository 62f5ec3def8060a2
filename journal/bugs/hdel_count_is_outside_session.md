# The count of HDEL showed a write that its session then missed

- **Found by:** an independent tester (a model).
- **Symptom:** `HDEL` returned 1 for a field, and the next `HGET` missed another field of the same `HSET`.
- **Cause:** The count was read in a copy of the session, which was not stable and was discarded.
- **Fix:** The copy keeps the session's kind, and joins it when the command ends. The write still does not depend on the read.
- **Test:** `DistantHashTest.countOfHdelIsARead`.
- **Cost:** Without a token, the count can lag other sessions' writes by the frontier's delay, as every read there does.
