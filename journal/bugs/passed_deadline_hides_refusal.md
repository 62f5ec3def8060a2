# A transaction's last attempt hid the reason for its failure

- **Found by:** the simulator (`TRANSACTIONS` seed 182 at an earlier commit, and `LONG_OUTAGE` seed 40082 at 354e3515).
- **How it showed:** A transaction was refused for its whole timeout, beside an unfinished import or full buffers. It then failed with "the transaction's deadline passed 0 ms ago".
- **Cause:** The client reports the last refusal, and the deadline of the last attempt is that of the call.
- **Fix:** A transaction reports `DEADLINE_PASSED` only if no earlier attempt has failed.
- **Cost:** None.
- **Test:** `AttemptDeadlineTest.reportsTheRefusalThatHasUsedUpTheTimeOfATransaction`.
