# A large multi-get after an expired batch stalled the client

- **Found by:** an independent tester (a model).
- **Symptom:** After two expired batches, multi-gets of 4,096 keys took 1.6 and 2.0 s, and a get of another session up to 1.1 s.
- **Cause:** The request and the reply for each key carried the thousands of dots that the batch had left, and all replies were kept.
- **Fix:** Above 2^20 dots for all keys together, a multi-get first compacts its context, and then bounds the dots in flight. A kept reply has only the dots that concern its key.
- **Cost:** That multi-get waits for up to a quarter of the timeout. If the dots remain, it needs more round trips.
- **Test:** `SnapshotTest.compactsALongContextOnceForAllKeys` and `boundsTheDotsInFlightIfNoNodeCanCompactThem`.
