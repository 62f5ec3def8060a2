# `writeBatch` ignored the client's timeout

- **Found by:** a developer (a model), from reading.
- **Symptom:** A batch could take any multiple of the timeout, which is documented as the limit of an operation.
- **Cause:** Each write had a deadline of its own, and so had the final wait for replication.
- **Fix:** The Java client has one deadline for the batch. Writes that have not begun by then are rejected with `TIMEOUT`. The Redis port, whose users cannot set
  the timeout, keeps one for each write.
- **Cost:** A batch that needs longer now fails in part, and needs a higher timeout or smaller batches.
- **Test:** `DeadlineTest.appliesOneTimeoutToAllWritesOfABatch`.
