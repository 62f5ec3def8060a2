# `rolling-restart` stops a second of four replicas, and so all transactions of the shard

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run rolling_restart_stops_transactions`, which is expected to fail.

**Kind** refusal.

**Trigger** One node is down, in a cluster of 5 sites whose keyspaces have 4 replicas. Transactions work. The operator runs `rolling-restart`.

**Expected** It skips the other three replicas of that node's shards, as it does with 3 replicas, and exits with status 1.
**Got** It restarts them. While one is down, `SET` succeeds and every `INCR` gets `NOT_ENOUGH_REPLICAS … a transaction needs 3 of the key's 4 replicas, and node 0 reaches 2`.

**Runs** 2 of 2. **Control** (no node down) 0 of 1.

**Cause** (reasoned) `StopCheck.findProblem` compares only the readable and writable keys, the quorum of groups, lease grantors and relays. Two of four replicas keep a key writable, but transactions need all but one. By reading, a restart that reboots the host beside a down member is worse: the rebooted replica counts as down for transactions until that member returns.

**Fix to try** At feature level 5, refuse a step that leaves a shard with two members not serving, if it had at most one before.
