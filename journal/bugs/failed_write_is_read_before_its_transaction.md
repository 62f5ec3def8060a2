# A failed write was read before a transaction that had not seen it replaced it

- **Found by:** the simulator, in one of more than 1,300 `TRANSACTIONS` seeds.
- **Symptom:** An origin logs a put, sends it to nobody, and crashes. A compare-and-set does not see the put, and its result is [raised above it](../guards.md). The leader fails after the round.
  The origin returns, and gets return the put until the next leader has published the result. No acknowledged write was lost, and the final value was right.
- **Cause:** A gap committed its writes without regard to guards, and so did a resubmission that was older than 42 s.
- **Fix (level 6, rule C13):** Such a write commits only once the result is visible, and so is never shown. Every member but the origin has voted on the decision, and has its guard.

| rule | where |
| --- | --- |
| While a member has an open decision that conflicts with a write inside a gap, it is no second copy of that write, and nobody closes the gap | `GapCloser`, a tag of the status |
| An open decision refuses a conflicting resubmission of any age | `WriteConflicts` |
| A decision gets a guard of any age while a member's stream is behind it | `GuardBuilder` |
| A guarded decision that lacks a vote stays open until the frontier of every reporting member covers its entry | `Leadership` |
| An origin that lags keeps its gap open, and does not show its writes there as a last resort, unless the session names them | `GapCloser`, `ReadPrecondition` |

An election waits for the merge of a gap, but for its close only if a peer has closed it. So the decision ends without the gap, and there is no deadlock.

- **Cost:** While a member is down, guarded decisions stay open for the frontier's lag, and after 12 s more transactions of several keys have a guard. The key of a delayed write, and those of later writes in the shard's gaps, stay refused until the decision has closed.
- **Tests:** `GuardTest.hidesAFailedPutThatAnUnpublishedTransactionHasNotSeen` and `hidesAFailedPutAtItsOriginUntilThatHasCaughtUp`. All four cases fail without the fix. It was not reproduced on node processes, before or after.

| rejected on paper | why |
| --- | --- |
| a read refuses a write that conflicts with a guard | The origin has missed the round, so it lacks the guard |
| the origin copies a peer's guards before it resumes | It must also resume alone, or it stays capped in all its shards |
| members abort the write once the guard is validated | Guards end at different times at different members, so one could abort what two others commit. That needs a durable promise at every member |

**Not covered.** A wiped member that has not copied the register lacks the guard. The collection of a wiped or dead origin's stream commits without a check; a conflicting write gets there only if the origin had aborted it, and no other member has heard of that. Neither was reproduced.

With the fix, 300 seeds of `RaceSeedTest` passed, and 239 of 240 `TRANSACTIONS` seeds. In the other (182), an unfinished import refused a transaction until its last attempt got `DEADLINE_PASSED`, which the oracle counts as avoidable.

**A bug in the fix.** At first a lagging origin also kept its gap open until it had copied its deferred rows. That copy can wait for a result inside the gap to settle, so both waited for good (seed 910341 of the default mix at 9db813ec, found by a model).
The gap now waits only for the streams. Between its close and the copy of the partition, a read of last resort whose session is older than the outage might still show the write.
