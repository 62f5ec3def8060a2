# A batch whose origin crashed with it split a transaction

- **Found by** a developer (a model), during the work on [guards](../guards.md).
- **How it showed:** an origin logged a batch, sent it to nobody, and was down for 2 s. A transaction wrote both keys meanwhile. After the restart one key had the transaction's value, and the other the batch's.
- **Cause:** a restart commits the origin's logged writes without an acknowledgment, so no guard could stop the batch, whose version lay between the two results.
- **Fix:** from feature level 6, the results of a transaction [keep different versions only if all members vote](../guards.md#members-that-do-not-vote). Otherwise all get the highest (V6). This replaces the abortion of fenced batches, which covered only a downtime above 3 s with all other members up.
- **Tests:** `GuardTest.keepsATransactionWholeBesideABatchOfACrashedOrigin`, `keepsATransactionWholeIfTheOriginOfABatchCrashesDuringItsRound`, and `RaceSeedTest`.
- **Cost:** none while all members vote. The first such transaction after a failure takes a second round. While a member is down, a delayed single put can conflict too.
