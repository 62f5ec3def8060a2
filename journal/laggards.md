# Leaving slow nodes out of the frontier

*Problem.* Only timeouts removed a node from F: 1 s of silence, or a stream that had stalled for 1.5 to 2 s. A node just inside them set the pace of
every site. On five node processes, a disk that took 0.9 s a write cut another site's Redis writes without a token from 1,000 to 182 a second.
Behind an uplink of 500 kbit/s, a node's own replica lacked nothing, so F followed it and passed the healthy ones, which refused up to 2.7% of the reads.

*Choice.* The slow node decides. It compares its round trip to each peer with the delay of that peer's fastest other origin. Both are in the
statuses, so there is no new message. [The frontier](../docs/frontier.md#laggards) has the rule.

## Options that were only reasoned

| Option | Why not |
| --- | --- |
| Shorter timeouts | An overload or a heal would remove every node. |
| The aggregator caps an origin that most replicas of a shard lack | A slow trunk, or two slow downlinks, would cap all healthy members of some shard. |
| A laggard stops its streams, and is fenced like a dead node | It saves a cap in each token, but rebuilds, purges and the laggard's own replacement wait for those streams. |
| Heartbeats with positions in the future | A restart's gap ends at the present. |
| An origin waits beyond the failure timeout for a laggard that is its only second copy | Its undecided writes would hold F at all sites, and get it capped after 1.5 s. |
| One-way delays | A topology need not state round trips, and cluster time at a distant site then trails by the transit time. |

## Measurements

The mean lag of F beyond that of a healthy cluster, in the simulator, with one slow disk among six nodes:

| latency of a write | leaving only, as at feature level 4 | also keeping the laggard's cap out of the merge of caps |
| --- | --- | --- |
| 100 and 200 ms | | 123 and 117 ms |
| 300 ms | 297 ms | 1 ms |
| 900 ms | 1 ms | 0 ms |
| 250, 500, 1,500 and 4,000 ms | | 1 ms |

Seeds of `SLOW_NODES`, with each step added to those above it:

| step | failed seeds | visibility p99 |
| --- | --- | --- |
| timeouts only | 23 of 300 | 1,519 ms |
| laggards, if each shard has another live member | 16 of 300 | 1,255 ms |
| silence counts as delay; the other member must hold what F covers of the laggard's stream | 17 of 200 | |
| that member may be capped; no origin waits for a laggard's slow message; a shard's majority is judged by round trips | 10 of 300 | 1,255 ms |
| two delayed peers are needed; silence counts only while a message is arriving; the oracle times settling from a late decision | 6 of 300 | 1,255 ms |

The last step changed the oracle too. Six of the ten seeds before it had failed that check, and one does now.

On node processes, which shared a machine with a load of 15 to 95 on 32 cores:

| | before | after |
| --- | --- | --- |
| Redis writes a second beside the disk of 0.9 s; healthy, 870 to 1,013 | 182 | 1,055, 968 and 912 |
| refused reads beside the thin uplink; their p99 | up to 2.7%; 0.7 to 2.4 s | 0 of 30,754 in three runs; 7 to 8 ms |
| 12 sites at 6,000 operations a second, one disk at 0.9 s and one node at 150 kbit/s a connection, one run each: visibility p99; write p99 | 1,360 ms; 545 ms | 352 ms; 291 ms |

With three nodes of 448517e1 and two new ones, a new node left 0.9 s after its disk became slow. None of 40,411 operations was refused.

The main job, at 6,000 operations a second for 75 s, had no violation with real reboots. Its avoidable refusals could not be compared, because the machine's load was 50 to 130:
there were 2, 243 and 72 in separate runs, and 71 and 143 at 448517e1 without reboots.

## A laggard as the only second copy

With a disk at 900 ms, `bin/bench-routine-failures` had 2,579 avoidable refusals in 515,000 operations: writes to shards whose two survivors included
the slow node. The healthy origin cannot wait for it (see above). The laggard can wait for itself, since it bounds nothing, so it coordinates those writes.

| how the client learns to try the laggard | refused writes that were avoidable, one run each |
| --- | --- |
| it tries every unavailable replica that has not refused a write for 10 s | 81. The first hopeless write beside a stalled disk became slow, which `OutageTest` forbids |
| **the healthy replica marks its refusal as imminent while a peer acknowledges late** | about 30, of which 12 timed out. Those examined began 3 s after the first heal |

Visibility p99 rose from 383 to 872 ms in the first of these runs. The second also refused 242 reads, of one key as far as the examples show. Its write was in flight at the power loss, and its
shard then had one rebooted replica, one that was down and one that was dead. That [known refusal](../docs/guarantees.md#known-avoidable-refusals) depends on which key is hit.

Seeds 27, 47 and 56 of the first 300 of `SLOW_NODES` failed before and after. Seed 255, with two saturated links and a reboot but no slow disk, failed only afterwards; other changes had landed in between.

## No return, and more statuses

Seeds 0 to 599 of `SLOW_NODES` had 15 failures. A change of timing moves failures between seeds, so only the last column compares.

| change, cumulative | of those 15, still failing | of all 600 |
| --- | --- | --- |
| a laggard no longer returns for a shard without another replica. It serves that shard as the last resort anyway, and in F it let its own cap pass the replicas that came back | 11 | |
| a replica fetches a stream in which another follower is 0.5 s ahead; after a slow commit a tick does the work of three; a late sample of wall clocks adds no margin of a minute | 5 | 10 |

A slow log slowed all periodic work: a tick took two batches and a status three ticks, so a rebooted peer waited up to 5.4 s for the echo of its incarnation.
That caused the 70 avoidable refusals of one run of `bin/bench-routine-failures`, 7 s after the first heal. A slow node now also sends a status with each batch.
In `LaggardTest`, a write that starts 0.7 s after the reboot takes 2.8 to 4.1 s; before, two of six were refused.
The next two runs of the benchmark had 0 and 35 avoidable refusals. The 35 were writes that the rebooted peer refused 3.4 s after its start, while the laggard was still logging its catch-up from that peer.

## A laggard and a rebooted peer

A scripted run measured how long after the reboot of its only peer a laggard commits a write. It used four phases of the laggard's batches, and the client's timeout of 5 s.

| change, cumulative | disk of 900 ms | disk of 1,300 ms |
| --- | --- | --- |
| none | 4.5 to over 5 s | 6.7 s, and most writes are refused at once |
| a follower that has been in contact for under 10 s counts as late however far behind it is, so the client retries (`LateFollowers`) | 3.6 to over 5 s | 6.0 to 6.7 s |
| the laggard logs a write while that follower still catches up, and sends a heartbeat with every batch | 2.1 to 3.6 s | 2.5 to 6.7 s |
| it does so only from 1 s after the follower's first status | 2.7 to 3.2 s | 3.9 to 4.8 s |

The third row compared the write with the fence in the follower's status. A node's first status can precede the promises that it repeats after a start. The write then lay below them,
and blocked all acknowledgments until it was aborted. That caused the 5 avoidable refusals of one run on node processes.

Two further causes showed in seeds 0 to 1,749 of `SLOW_NODES`:

| change, cumulative | failed seeds |
| --- | --- |
| the first three rows above | 15 |
| aggregators cap an origin whose stream alone all other replicas of a shard lack, as the origin may not hear that it is slow (`ShardBounds`); a fenced node opens no gap while an unanswered member's stream is under 3 s old | 17 |
| it opens none while any member's stream is 1 to 4 s old, for up to 10 s | 12 |

A rebooted node took a laggard for a failed member, and ended the fenced part of its gap with that stream. The stream advanced while the gap spread, so a frontier passed that end and marked the disk as old.
Waiting only for the laggard's answer fixed four such seeds and broke seven: the gap then opened later, and all sessions waited for the laggard's stream to reach its fenced part.
With the longer wait the laggard passes the barrier, and no such gap opens.

With all of these, `bin/bench-routine-failures --topology workloads/seven-sites.yaml --lead-seconds 45` met every criterion on 8 cores of its own:

| `--workload-seed` | operations | avoidable refusals | longest time without a Redis write | replacement, in seconds of the run |
| --- | --- | --- | --- | --- |
| 201 | 514,925 | 0 | 6.3 s | 125 to 134 |
| 202 | 516,873 | 0 | 6.1 s | 123 to 132 |
| 203 | 515,204 | 0 | 6.2 s | 125 to 134 |

The result depends on the time that a node takes to start. On shared cores at a load of 200, the code before these changes had 397 avoidable refusals; no such run followed them.

## Wrong guesses

- *A laggard must return when a shard has no other live member.* That member was capped because it waited for the laggard's acknowledgments. The laggard's return kept it capped.
- *A majority of the peers is enough.* A healthy node whose only live peer was slow left too.
- *A silent peer is a slow one.* Nodes with failed links and no relay left, although the lags had chosen among them already.
- *A node that has left no longer delays F.* The timestamp stays at any cap within 0.5 s of it, and a laggard's cap keeps rising.

[Some combinations](bugs/slow_links_delay_frontier.md) still fail.

## Details: Laggards

A node that is much slower than its peers leaves F by itself (`LaggardDetector`, log event `left_frontier cause=slower_than_peers`). Such a **laggard** is
not ready, bounds nothing and coordinates no write. It still follows and acknowledges, and serves reads as the last resort. Its cap rises with its stream, and from feature level 5 does not hold the timestamp.

| | Rule |
| --- | --- |
| a peer is delayed | The round trip to it, through both logs, exceeds the topology's by 0.5 s plus four times the delay of that peer's fastest other origin (`PeerDelays`). A delay that all nodes share, as in an overload, therefore does not count |
| the node leaves | Most of its peers, and at least two, have been delayed for 1 s. Half a second suffices if all other live members of one shard, and at least two, are delayed by 0.75 s |
| it returns | It has not been slow for a backoff of 2 s, which doubles up to 16 s if it is slow again within a minute |

On its return it holds the timestamp until its cap has reached it, for at most 1.5 s, and [never more than 1.5 s behind the present](thousand-nodes.md#the-holds-of-returning-laggards).

A disk that takes 250 ms a write makes a laggard. Above about 400 ms, its acknowledgments miss the failure timeout. If its shard has at most one other replica in F, it therefore
coordinates the writes that this replica refuses, and adds the time of its own log, up to 3 s, to their timeout.
It sends a status with every batch, so that a peer that has restarted waits for at most two.

If only one link is slow, nobody leaves. A replica that is 0.5 s behind another follower of a stream [fetches](../docs/protocol.md#recovery) the stream from that one.
