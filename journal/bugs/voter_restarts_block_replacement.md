# Restarting the voters one by one stops the automatic replacement of a dead node (documented reason)

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run voter_restarts_block_replacement`, which is expected to fail.

**Kind** other.

**Trigger** A node dies. 20 s later two of its peers reboot. The processes of the three voters then restart one at a time, as in a rolling upgrade.

**Expected** The node is replaced after the timeout, as it is without those restarts.
**Got** `unverified_restart`, which lasts until an operator acts. docs/topology-changes.md lists this reason.

**Runs** 2 of 2. **Control** (no voter restarts) 0 of 1.

**Cause** (reasoned) The start of a node's silence is only in each voter's memory (`SilenceTracker.java:39`), and `ReplacementPlanner.java:149` needs one from before the reboots.

**Fix to try** Store the start of the silence in the control plane's state, or let a restarted voter adopt it from the others.
