# The cluster forgot finished imports when its nodes were replaced

- **Found by:** an independent tester (a model).
- **How it showed:** After three `replace-node` commands, a finished named import ran again, and overwrote 100 of 100 later
  writes.
- **Cause:** A status carried an ended hold only while it limited a purge horizon, so new and wiped nodes never learned the
  history.
- **Fix:** The 1st, 2nd, 4th, 8th and so on status after a peer's start carries the last 256 ended holds, and then one about every
  minute. It needs no new format.
- **Cost:** One copy of the history a minute for each peer; not measured.
- **Test:** `PurgeHoldTest.remembersAFinishedImportAfterEveryNodeHasLostItsDiskInTurn`.
