# A gap and a copy of deferred rows waited for each other

- **Found by:** the simulator (seed 910341 of the default mix at 9db813ec), run by a model.
- **Symptom:** a restarted origin never closed its gap.
- **Cause:** the first version of [rule C13](failed_write_is_read_before_its_transaction.md) kept the gap open until the origin had copied its deferred rows. That copy can wait for a result inside the gap to settle.
- **Fix:** the gap waits only for the streams.
- **Cost:** between the close and the copy, a read of last resort might show a failed write.
- **Test:** `SeedTest.closesAGapWhoseOriginHasDeferredRows` runs that seed, which fails without the fix.
