# A token with a time origin of the lost period read stale data

- **Found by:** an independent tester (a model), on node processes. The regression test then showed the second cause.
- **Symptom:** the stale read of [reused time](l1_reused_cluster_time.md), if the nodes had restarted between the image and the write.
- **Causes:** only a time origin below the node's counted as another run. And once a returning node had started a third origin, the token's gap end, which was from the lost period, passed for knowledge of the image's gap.
- **Fix:** `TimeOrigins`. If cluster time has restarted inside a gap, the shard is refused to every origin but those of that restart and of the later ones that the node has logged.
  For a later origin the session keeps the refusal only once the frontier has passed that origin. A node that ran in the lost period refuses its own earlier origin.
- **A wrong first version** suspected every origin that the node had not logged. Nodes that restart together issue such stamps for a moment, and `SeedTest` found the refusals.
- **Cost:** a replica with such a gap refuses new tokens until it has logged their time origin. While the gap stays open, a node that has missed a further restart of all others refuses that shard to its tokens.
- **Not covered, by reading:** a token that names a gap of the lost period, if its origin is within 3 s below a logged one.
  Also the time between the return of a holder that kept running, whose origin the others adopt, and its offer.
- **Fixed later:** [a node that missed the restart](missed_restart_reads_stale.md).
- **Tests:** `ReusedTimeTest.refusesTokenWithATimeOriginOfTheLostPeriod`, `TimeOriginsTest`.
