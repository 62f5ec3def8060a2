# Replacing the disks of two voters, one after the other as the manual allows, loses the control plane

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run sequential_wipes_lose_control_plane`, which is expected to fail.

**Kind** refusal.

**Trigger** Three voters. One restarts with an empty directory. Once `/ready` is 200 at all nodes, a second does, as in a rolling replacement of machines or pods with local disks. docs/operations.md only says "never wipe a second replica of a shard before the first is `serving` again".

**Expected** The control plane works afterwards.
**Got** All data is served, but every change fails with "the control plane has had no leader for 30 s". That includes automatic replacement, by reading. It needs `reset-control --force`.

**Runs** 2 of 2. **Control** (25 s between the wipes) 0 of 1.

**Cause** The leader looks for voters without state only in `Coordinator.runRound`, which sleeps for `IDLE_ROUND_INTERVAL` (10 s) when no change runs. A small node rebuilds in 3 s, and readiness ignores the Raft group. The first voter has thus not rejoined when the second loses its log. `status --check` did exit with status 1 at that moment in one run, but neither the manual nor the probes use it.

**Fix to try** Start a round as soon as a voter is silent or restarts. Keep a node that was a voter unready until it has rejoined or been replaced.
