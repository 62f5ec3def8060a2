# A script's counter became permanent if its absolute expiry passed before the commit

- **Found by:** an independent tester (a model).
- **How it showed:** `SET key 0 PXAT end NX` and `INCR key` near the window's end left the key with no expiry in 6 of 47 calls.
- **Cause:** The commit repeats the script's steps at the leader's later time, when the `SET` deletes and `INCR` creates the key.
- **Fix:** From feature level 6, the commit requires that no absolute expiry which a later step follows has passed (`Condition.TimeBefore`). Otherwise the script runs again.
- **Cost:** A script that always sets such an expiry less than a commit ahead fails after 5 s, unwritten.
- **Test:** `ScriptRunTest.runsAScriptAgainIfAnExpiryThatItSetsPassesBeforeItsCommit`.
