# One slow disk anywhere stops a rebooted site's Redis writes, with no node down

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run slow_disk_stops_rebooted_site`, which is expected to fail.

**Kind** refusal.

**Trigger** Of five sites, one has a disk that takes 300 ms for each write. It has no replica of the key. The only node of another site reboots.

**Expected** `SET` without a token works within seconds.
**Got** `ISOLATED`, "until the nodes {4} return", for all 45 s of retries, although node 4 runs. A `SET` with a token and a `GET` without one work.

**Runs** 2 of 2. **Control** (no slow disk) 0 of 1.

**Cause** (reasoned) `LeaseGrantorRecovery.java:214` waits for every capped origin, also one whose cap is rising and has passed the lost period.

**Fix to try** Ignore the cap of a running origin once it is above `getMaxLostPosition()`.
