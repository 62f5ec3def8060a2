# After a burst of deletes, an idle node purges only 667 tombstones a second

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run idle_node_purges_slowly`, which is expected to fail.

**Kind** refusal.

**Trigger** `DEL` of a hash of 300,000 fields, or the expiry of 95,000 small hashes at one instant. The cluster is then idle, with all replicas up.

**Expected** The tombstones are purged in about two minutes.

**Got** Each node purges 20,000 in 30 s. `EVAL` of the deleted, empty key gets `BATCH_TOO_LARGE (permanent)` for 446 s; by extrapolation, 25 minutes for each million deletes on a node. Five minutes after the expiry, no node had purged over 126,000 of about 380,000. This is not `purge_lags_under_writes`: no flush waits.

**Runs** 2 of 2 with `DEL`, and 1 of 1 with expiry. A run takes almost 4 minutes.

**Control** 15,000 fields: 0 of 2; `EVAL` worked after 78 and 94 s.

**Cause** By reasoning: new tombstones raise only the budget of the next pass, which resets it (server/storage, engine/TombstonePurger.java:44). That pass follows their flush, when they are about a minute too young. Every later pass has `MIN_BUDGET`, and an idle node runs one for each checkpoint. The tombstones of a keyspace with a change feed use up that budget too.

**Fix to try** Repeat a pass at once while it removes most of what it visits and no other work waits, as `purgeExpiredRows` does.
