# Each change of replica restarts a feed's whole backlog, so a consumer may never catch up

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run backlog_restarts_at_each_failover`, which is expected to fail.

**Kind** hang.

**Trigger:** a consumer reads a backlog of 40 pages, written over 24 s. After every 30 pages its node is paused for 1 s. No replica is down otherwise.

**Expected:** each change of replica repeats under a second of changes.

**Got:** after 150 pages the consumer has 35,000 of 40,000 items, has received 115,000 repeats, and has not caught up. docs/change-feed.md says that the position stays during a catch-up, but only under retention; its row on repeats excepts only a replica that is down. By reading, one page slower than the hedge delay of 400 ms, or a new map for the shard, has the same effect. A backlog of hours, which the retention invites, would rarely pass without one.

**Runs:** 2 of 2. **Control** (no pause): 0 of 1.

**Cause** (by reading): progress in a backlog is only in the cursor's hint, which any other ring discards (server/protocol, read/ChangedKeyLister.java:78). The position rises once, at the end of the whole pass (`readRing`, `readIndex`). A full copy does not have this fault, because its cursor names a key.

**Fix to try:** raise the position during a pass. Record the replica's settled position with each change list and at intervals in the ring, and adopt it when the cursor passes that offset.
