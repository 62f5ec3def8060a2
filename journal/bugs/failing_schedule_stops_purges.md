# A backup schedule that kept failing stopped all purges

- **Found by:** an independent tester (a model).
- **How it showed:** With a read-only repository and `--keep-deletes 30s`, 10,500 tombstones were still there after 200 s.
- **Cause:** Each attempt renewed a hold at position 0 for the whole retention, and left it in place when it failed.
- **Fix:** A failed attempt resets the hold to what its draft or the previous backup needs, until the retention has passed since the oldest export of that.
- **Cost:** None. A command that is killed still leaves its hold for the whole retention.
- **Test:** `RepositoryFailureTest.purgesTombstonesAfterTheRetentionAlthoughEveryAttemptFails`.
