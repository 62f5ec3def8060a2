# A reboot beside a long-dead node stopped a shard's transactions

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** One of four replicas had been dead for 60 s when another rebooted. `INCR` then got `NOT_ENOUGH_REPLICAS` as indeterminate, after 2 s for each attempt, for as long as the first was down.
- **Cause:** `RegisterCopy` needed an answer from every peer, since the rebooted node may be an image that has forgotten what it told any of them.
- **Fix:** At feature level 6 the members [exclude](../exclusions.md) a long-silent peer, and a restart skips it. Where a member still waits, the refusal is immediate and names both nodes.
- **Cost:** A log record and two messages. A start must reach two arbiters, and the return of an excluded node takes one more round trip.
- **Tests:** `LongOutageTest`, `ExcludedPeerImageTest` and the scenario `LONG_OUTAGE`.
- **Still open** in a cluster of three failure groups, or of four with under three nodes a site, where [no rule can also keep P4](../exclusions.md#clusters-without-arbiters), and in the [other cases](../exclusions.md#what-remains) without a confirmed exclusion.
  `testing/known-bugs/run reboot_beside_dead_node_stops_transactions` has four nodes, and is expected to fail.

**Checked** by an independent tester (a model): the argument holds for one node a site and at most four groups. It is not proved for two nodes a site.
