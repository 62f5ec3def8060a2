# After a batch had reached its deadline, the session's next batch stalled the client

- **Found by:** an independent tester (a model).
- **Symptom:** Eight sessions sent the failed writes of their expired batches again. Those batches took 10 to 25 s and saved almost nothing, and another session's get failed.
- **Cause:** An expired batch has no time to compact its dots, and leaves thousands in its session. Each write of the next batch encoded and compacted a copy of them.
- **Fix:** A batch whose session has more dots than a write may carry first compacts them once for all of its writes, for up to half the timeout.
- **Cost:** That batch waits until the frontier covers the earlier one. If the frontier stalls for longer than half the timeout, its writes carry the dots as before.
- **Test:** `DeadlineTest.compactsTheDotsOfAnExpiredBatchBeforeTheWritesOfTheNext`.
