# A wiped voter that restarts before it has rejoined is ready, and the next wipe loses the control plane

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run restarted_wiped_voter_is_ready`, which is expected to fail.

**Expected**, since 497fd4c5: a node with an empty disk is not ready until the Raft group is complete.

**Trigger** Three voters. Each is wiped once all nodes are ready, and its process restarts once in the few seconds between serving and rejoining.

**Effect** Every change fails with "the control plane has had no leader for 30 s".

**Cause** (by reading) `RejoinMonitor.pending` needs `hasStartedWithoutMap()`, and the first process has logged the map.

**Runs** 2 of 2 at 872578b7. **Control** (no second restart) 0 of 1. 90746f56 has the wider bug `sequential_wipes_lose_control_plane`.

**Fix to try** Keep a marker file from a start without a map until the check ends, and start the check whenever it exists.
