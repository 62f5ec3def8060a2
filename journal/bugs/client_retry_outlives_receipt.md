# The client repeats a transaction after its receipt has expired

- **Found by** an independent tester (a model): 22 of 200 calls with a receipt of 0.5 s took effect twice when the leader was killed.
- **Cause:** a missing receipt was taken as proof that no attempt had run.
- **Fix:** from feature level 6, each attempt carries the start of its call, which is a floor for the revision. The leader refuses an attempt if the receipt's key was written since and is not live, or if the purge horizon has reached that start.
- **Test:** `LateAttemptTest.refusesAnAttemptWhoseReceiptHasExpired` and `refusesAnAttemptWhoseReceiptWasDeleted`, and `AttemptDeadlineTest.keepsTheStartOfACallThatMayHaveRunAndStopsIfItsReceiptIsGone`.
- **Cost:** such a call fails as indeterminate. Clients of 0.4.0 stay exposed.
