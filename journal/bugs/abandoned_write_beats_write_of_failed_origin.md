# An abandoned Redis write overwrote a later write whose origin had just failed

- **Found by:** an independent tester (a model), on node processes, in the check of [the fix for imports](import_overwrites_write_after_pause.md).
- **Symptom:** A client abandoned a `SET` at a paused node, and got `OK` for the same key at another. That node failed 0.55 to 0.7 s before the first resumed.
  The abandoned value won for 2 to 9 of 10 keys. With a delay of 0.8 s or more, or before that fix, it won for none.
- **Cause:** The write is now dated above the later one, so only the read of its key protects that one. The read accepts a frontier with one capped
  replica, whose last acknowledged writes are undecided and hidden at the survivors.
- **Fix:** Every read for a version above the disconnection waits until no replica of the key is capped, other than at over 3 s before the disconnection, since
  such a replica had stopped writing. Two old caps also count if they may be on the working other side of a partition. A refused read is ignored only with two old caps, or in a lost shard.
- **Cost:** Such a write waits for the fence of a replica that has just failed, and gets `TIMEOUT` if that takes until 5 s after the disconnection. An open socket ends the wait as soon as it shows that the client is connected.
- **Test:** `AbandonedWriteTest.losesToALaterWriteWhoseOriginHasFailed`, `trustsOnlyCapsFromLongBeforeTheContactTime`.
