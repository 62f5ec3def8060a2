# The packages' `HSET` and `DEL` stalled and failed beside a transaction

- **Found by:** an independent tester (a model).
- **How it showed:** a distant Python session's write of a hash failed with `WRITE_CONFLICT` after 5.5 s, often as indeterminate, in 12 of 12 trials.
- **Cause:** the node repeated a write with a fixed time, whose version a [guard](../guards.md) refuses each time.
- **Fix:** such a write ends at its first conflict with `VERSION_EXPIRED`, after which the packages take a new time.
- **Cost:** none.
- **Test:** `FixedWriteTimeTest.asksForANewTimeAtItsFirstConflict`.
