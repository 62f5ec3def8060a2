# A valid write got a permanent error when a gap opened during its retries

- **Found by:** an independent tester (a model), in a recorded history of node processes.
- **Symptom:** one replica was down, one wiped, and the third restarted. About 20 of 100 retried writes to another shard failed with `INVALID_REQUEST`.
- **Cause:** an indeterminate write keeps its version. The node added a shard dot at the gap's end to its context, and then checked the version against that dot.
- **Fix:** if only an added dot exceeds the version, the refusal is the retryable `VERSION_EXPIRED` (`ContextStamper`). Storing the write could put it below a lost write of its own past.
- **Cost:** none. Such a write still fails, as indeterminate, unless the gap closes within its timeout. A new call has a new version.
- **Test:** `GapDotWriteTest`.
