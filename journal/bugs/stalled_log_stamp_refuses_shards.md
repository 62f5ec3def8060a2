# A node with a stalled log gave its site's past an old stamp

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** one disk was full, and the other nodes restarted. That site's session, and the readers of its writes, were refused unchanged keys.
- **Cause:** the past had the heard frontier and the logged time origin, so other nodes took it for a token of reused time.
- **Fix:** while the log is stalled or lacks the time origin, a past above the logged frontier names no time origin.
- **Cost:** such a past is not checked for reused time.
- **Test:** `SiteSessionTest.servesOnAStalledLogAfterTheOtherNodesRestartWithANewClockEpoch`.
