# Transactions without a receipt fail as indeterminate in a rolling restart

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run rolling_restart_fails_transactions`, which is expected to fail.

**Kind** refusal. The application cannot tell whether the counter changed.

**Trigger:** `rolling-restart` of three sites with one node each, while Java clients call `addToCounter`.

**Expected:** no failure, as for puts (0 of 2,771 failed in the same restart).
**Got:** `UNREACHABLE: node s1/0: the client left site s1 (the write may still appear)`, for calls in flight at the stopping leader: 9 of 3,456 in the first run. The second also had `the node closed the connection` and resets.

**Runs:** 2 of 2.
**Control** (the same restart, with receipts): 0 of 1.

**Cause** (from the message and the code): when the client rebinds, `SiteSelector.abandonAttempts` (line 169) closes every connection with attempts to the site that it leaves, although the node is responsive and is finishing its decisions. Other operations are sent again, but a transaction without a receipt cannot be. The node also closes connections on which requests are unanswered or arriving; that was not traced.

**Fix to try:** keep a link that is not silent while it has an attempt that is not idempotent. Let a stopping node refuse requests until its clients have left. Check the Redis port too, whose commands have no receipts. Then add transactions to the test of the rolling restart.
