# A failed write is read before a transaction that has not seen it replaces it

- **Open.** Found by the simulator, in one of more than 1,300 `TRANSACTIONS` seeds.
- **How it shows:** an origin logs a put, sends it to nobody, and crashes. A compare-and-set does not see the put, and its result is [raised above it](../guards.md). The leader fails after the round.
  The origin returns and commits the put. Gets return it until the next leader has published the result. No acknowledged write is lost, and the final value is right.
- **Cause:** a gap commits its writes without regard to guards, and the result is not visible yet. `RaceSeedTest` also showed it when the origin returned at once (seed 103835 at e1a6c3a2), but none of 30 scripted timings of the restart did.
- **Test:** `GuardTest.isExpectedToFailToHideAFailedPutThatARecoveredTransactionHasNotSeen`.

| fix | result |
| --- | --- |
| a read refuses a write that conflicts with a guard | Rejected on paper: the origin has missed the round, so it lacks the guard |
| a gap commits nothing while a member has an older open decision | Not tried. An election and a copy of the register wait for gaps to close, so it needs a proof against a deadlock |
| the origin copies the guards of a peer before it resumes, and aborts the writes that conflict with a validated one | To try. It needs a rule for the decisions that are not validated yet |
