# A reboot beside a long-dead node stops a shard's transactions, with three of four replicas serving (documented limit)

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run reboot_beside_dead_node_stops_transactions`, which is expected to fail.

**Kind** refusal.

**Trigger** One of four replicas has been dead for 60 s, and `INCR` works. Another replica reboots and becomes ready.

**Expected** `INCR` works with one replica down.
**Got** `NOT_ENOUGH_REPLICAS (retryable, indeterminate)` for all 45 s of retries. Each attempt takes 2 s and each command 5 s. `SET` works. `status` shows three serving nodes, and names no shard without transactions.

**Runs** 2 of 2. **Control** (only the process restarts) 0 of 1.

**Cause** (reasoned) `RegisterCopy.tryFinish` needs an answer from every peer, also one that this node had stopped using before its reboot.

**Fix to try** Log a silent peer's exclusion, and skip excluded peers. Until then, refuse at once as rejected, and show the shard and the awaited node in `status`.
