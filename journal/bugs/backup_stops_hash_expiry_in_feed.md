# After a repository backup, the feed delivered no hash's expiry

- **Found by:** an independent tester (a model).
- **Symptom:** The deletes waited for the next backup, or for two days.
- **Cause:** A timer was due only below the purge limit, which a backup's hold lowers.
- **Fix:** Timers have a limit of their own, which only imports lower. See [the rule](../partition-mask.md).
- **Test:** `HashSweepTest.backupHoldDelaysNoSweep`.
- **Cost:** The purger passes the index entries of retained expired values on its way to the timers.
