# A token with a time origin of the lost period read stale data

- **Found by:** an independent tester (a model), on node processes. The regression test then showed the second cause.
- **Symptom:** the stale read of [reused time](l1_reused_cluster_time.md), if the nodes had restarted between the image and the write.
- **Causes:** only a time origin below the node's counted as another run. And once a returning node had started a third origin, the token's gap end, which was from the lost period, passed for knowledge of the image's gap.
- **Fix:** `TimeOrigins`. A later origin is refused a shard whose gap may end below lost writes; the session keeps that dot once the frontier has passed the origin.
  An earlier origin knew a gap only if this node had logged the gap under it. If the node does not remember that origin, it must not be above the gap.
- **Cost:** a replica with such a gap refuses new tokens until it has logged their time origin. While a gap stays open through two restarts of all nodes, a node that
  missed the first, or has loaded a checkpoint since the second, refuses that shard to tokens from between them.
- **Not covered, by reading:** a token from before the gap's end that names a later gap of the lost period, at a node that has loaded a checkpoint since a further origin.
  Also the time between the return of a holder that kept running, whose origin the others adopt, and its offer.
- **Test:** `ReusedTimeTest.refusesTokenWithATimeOriginOfTheLostPeriod`.
