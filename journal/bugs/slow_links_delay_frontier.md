# A saturated link still causes refusals or delays beside a second fault (open)

- **Found by:** the simulator, in 12 of the first 1,750 seeds of `SLOW_NODES`. Each has a node whose links carry 0.5 to 8 kB/s, and another slow or rebooted node. It was not shown on node processes.
- **Two slow nodes in one shard** (seeds 56, 137, 437, 585): one is a laggard, so the other has a single peer to compare with, and stays in the frontier; see [laggards](../laggards.md).
  The frontier then follows it, or it keeps the healthy member capped. Reads are refused, or a write does not settle.
- **A reboot** (seeds 491, 1102, 1358, 1465, 1621): the slow node's stream still arrives, so it is not fenced in time, and its answer to the rebooted node is late. Sessions are refused the shard, as beside a dead node that has no fence.
- **The slow node's own reboot** (seeds 406, 649): it knows no fence, because no status reaches it or its peers in time, so sessions that its gap touches are refused the shard.
- **Not traced:** seed 1580, which also has a disk of 1.5 s a write.
- **Not tried:** letting the transport report the age of its own queues, which would tell a node with one live peer that its own link is the slow one.
- **Test:** `bin/causalkv simulate --scenario SLOW_NODES --seeds 1750`.
