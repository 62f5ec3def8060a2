# A reading command put an older token into `--token-file`

- **Found by** an independent tester (a model).
- **How it showed:** a `get` into a pager outlasted a `put` with the same file. After an outage, the session read the value from before its write.
- **Cause:** each command replaced the file with its own session, and did so after it had printed its result.
- **Fix:** `TokenFile` locks a sibling file, imports the current token, and replaces the file durably. A result is printed only after that,
  so a command that is interrupted while it prints has recorded what it showed. A failure to save no longer hides the outcome of a write.
- **Cost:** four fsyncs for each command with a token file (not measured), and an empty lock file beside it.
- **Test:** `SessionCommandsTest.keepsAWriteThatCompletesWhileAReadPrints` and `mergesTheSessionsOfOverlappingCommands` in `cli`.
