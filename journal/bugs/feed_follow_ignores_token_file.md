# `feed read --follow` never saved its session

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A later `get` with the same `--token-file` returned an older value than the feed had printed.
- **Cause:** The token was saved when the command ended.
- **Fix:** It is saved before each page that has changes is printed.
- **Cost:** One synced write for each such page.
- **Test:** `ClientTest.enablesAChangeFeedAndContinuesItFromAFile`.
