# A saturated link still causes refusals or delays beside a second fault (open)

- **Found by:** the simulator, in 12 of the first 1,750 seeds of `SLOW_NODES`. Each has a node whose links carry 0.5 to 8 kB/s, and another slow or rebooted node. It was not shown on node processes.
- **Two slow nodes in one shard** (seeds 56, 137, 437, 585): one is a laggard, so the other has a single peer to compare with, and stays in the frontier; see [laggards](../laggards.md).
  The frontier then follows it, or it keeps the healthy member capped. Reads are refused, or a write does not settle.
- **A reboot** (seeds 491, 1102, 1358, 1465, 1621): the slow node's stream still arrives, so it is not fenced in time, and its answer to the rebooted node is late. Sessions are refused the shard, as beside a dead node that has no fence.
- **The slow node's own reboot** (seeds 406, 649): it knows no fence, because no status reaches it or its peers in time, so sessions that its gap touches are refused the shard.
- **Not traced:** seed 1580, which also has a disk of 1.5 s a write.
- **Not tried:** letting the transport report the age of its own queues, which would tell a node with one live peer that its own link is the slow one.
- **Test:** `OpenBugSeedTest`.

## With transactions

Seeds 40000 to 40439 had 23 failures at 354e3515, and 16 at 1bf97f39, after [two](slow_member_deposes_leader.md) [fixes](withdrawn_transaction_is_indeterminate.md). These causes remain, by the faults and events of their traces:

| cause | seeds |
| --- | --- |
| The leader's own link is slow, but not slow enough to make it a laggard, or it has just rebooted and forgotten that it was one | 40054, 40118, 40120, 40219, 40229, 40436 |
| One member is dead, so the slow one has a single peer and stays in the frontier, or leaves late | 40016, 40263, 40394, 42947 |
| A laggard's undecided writes block the transactions on their keys, since it is neither fenced nor heard | 40338 at 354e3515 |
| A rebooted site reads under a bound that lies in a skipped range. The Redis port reports that `DATA_LOST` as `RECOVERING`; the simulator does not | 40081 |
