# A saturated link still causes refusals or delays beside a second fault (open)

- **Found by:** the simulator, in 6 of the first 300 seeds of `SLOW_NODES`. Each has a node whose links carry 0.5 to 8 kB/s, and another slow or rebooted node. It was not shown on node processes.
- **Symptoms:** In four seeds, reads were refused with `REPLICA_BEHIND` over 3 s after a peer of a node with a saturated downlink had rebooted. In two, which had two slow
  nodes in one shard, a write stayed hidden for over 3 s or did not settle.
- **Cause:** Those of these seeds were not established. An earlier trace showed a rebooted replica that could not catch up with the slow node's stream. A node also stays
  in the frontier if only one of its links is slow, or if fewer than two of its peers follow another live origin; see [laggards](../laggards.md).
- **Not tried:** Relaying a slow link, as a failed one is.
- **Test:** `bin/causalkv simulate --scenario SLOW_NODES --seeds 300`.
