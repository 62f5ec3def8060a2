# A script's `PEXPIRE ... LT` returned 1 and was not applied

- **Found by:** an independent tester (a model).
- **How it showed:** With the leader 250 ms away, a script shortened an expiry by 50 ms, and the old one stayed.
- **Cause:** The commit repeated the step with its relative time and its condition, at the leader's later time.
- **Fix:** A change that `GT` or `LT` has allowed is committed with the absolute expiry that the script saw, and no condition.
- **Cost:** None.
- **Test:** `ScriptRunTest.storesTheExpiryThatAScriptHasCompared`.
