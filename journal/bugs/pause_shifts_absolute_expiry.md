# After a pause, a node shifts absolute expiries by seconds

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run pause_shifts_absolute_expiry`, which is expected to fail.

**Kind** wrong answer, silent.

**Trigger** A node is paused for 8 s. All wall clocks are right. Just after it resumes, it gets `SET key 1 EXAT t`.

**Expected** `EXPIRETIME` is t. **Got** t + 6, at another node and for good, for up to a third of the keys that were checked. A token or an offer outlives its deadline; by reading, the error grows with the pause.
A load with 5 s pauses also saw `EXPIREAT` 3 s late, and `EXPIRETIME` 3 s early.

**Runs** 2 of 6 pauses (7a9e3b9e). **Control** 0 of 6. **0.4.0** has it too (3 of 6).

**Cause** (reasoned) `WallSamples.addSample` dates the queued statuses at their processing, so the median wall time is seconds behind for a moment. `ClusterClock.recordWallTime` stores that as the wall offset, which `EXAT`, `EXPIREAT`, `EXPIRETIME`, a script's `TIME`, the feed and `SESSION PREPARE` use.

**Fix to try** Compute a sample against the cluster time in its own message, not against its arrival; or keep the offset for a timeout after a pause.
