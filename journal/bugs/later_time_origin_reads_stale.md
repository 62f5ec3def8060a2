# A token with a time origin of the lost period read stale data

- **Found by:** an independent tester (a model), on node processes. The regression test then showed the second cause.
- **Symptom:** the stale read of [reused time](l1_reused_cluster_time.md), if the nodes had restarted between the image and the write.
- **Causes:** only a time origin below the node's counted as another run. And once a returning node had started a third origin, the token's gap end, which was from the lost period, passed for knowledge of the image's gap.
- **Fix:** `ClockEpochs`. If cluster time has restarted inside a gap, the shard is refused to every origin but those of that restart and of the later ones that the node has logged.
  For a later origin the session keeps the refusal only once the frontier has passed that origin. A node that ran in the lost period refuses its own earlier origin.
- **A wrong first version** suspected every origin that the node had not logged. Nodes that restart together issue such stamps for a moment, and `SeedTest` found the refusals.
- **Cost:** a replica with such a gap refuses new tokens until it has logged their time origin. While the gap stays open, a node that has missed a further restart of all others refuses that shard to its tokens.
- **Fixed later:** [a node that missed the restart](missed_restart_reads_stale.md).
- **Tests:** `ReusedTimeTest.refusesTokenWithAClockEpochOfTheLostPeriod`, `ClockEpochsTest`.

## Two more executions

Both were found by reading, and gave stale reads once they were scripted (`LostClockEpochTest`).

**A logged origin within 3 s above the token's.** The token passed for one that a restart had issued before its highest origin had spread. Such a stamp is now
trusted only if it names a gap of the table that was opened under another origin. A first script, which restarted all nodes, showed nothing: the image's second gap refuses the token. The origin must come from a node that returns alone.

**A holder that kept running.** The others adopted its origin from its first status, after which its tokens counted as current, until its mark of the rollback arrived through the aggregators.
A node with such a gap now drops a status with a higher origin unless it carries a table with that gap, and sends its own table (`GapExchange.requiresTable`). The holder then marks the gap, and its next status brings the mark with the origin.
That costs one round trip. An origin under 1 s old is exempt, so that a restart of all nodes agrees on its origin as fast as before.

Both scripts still failed after that, for a third cause: a mark applied only to limits, so it missed a session that had only written. It now applies to dots too.

| rejected on paper | why |
| --- | --- |
| suspect the current origin too, if the stamp's gap end is below the gap | A restart in the lost period opens a later gap |
| mark the gap at each adoption of an origin | A restart of one half of a partition would refuse the shard until its dead member returns |
| start a new origin instead of adopting one | The nodes that hear of it would do the same |
