# HSET, HDEL and DEL replied with a guess if the read for their count failed

- **Found by:** a reader of the documentation (a model).
- **Symptom:** `HDEL` of an absent field returned 1 if its read failed or took 1 s, and so did `DEL` of a key whose unreachable newest write was a delete. `HSET` counted every field as new.
- **Cause:** The write must not depend on that read, because it is what supersedes an unreachable write (P4).
- **Fix:** The write takes effect, and the reply is the indeterminate error `COUNT_UNKNOWN`. The read has the timeout of any other.
- **Rejected on paper:** Refusing the write, which would leave a session with an unreachable write no way to delete its key.
- **Test:** `KeyDeletionTest.deletesAStringWhoseNewestWriteIsUnreachable`.
- **The packages** needed no change. On node processes, with the key's last write unreachable, each raised the error for `HSET`, `HDEL`, `DEL` and a `MULTI`, and the exported token read the write at another site and after the heal.
  Their own tests get the error from a proxy.
- **Cost:** Such a command gets an error although it has written, also where the guess was right. `HMSET` has no count.
