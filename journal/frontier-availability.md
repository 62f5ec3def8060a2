# Keeping the frontier behind some replica of every shard

*Problem.* A node left the frontier by a local, timed decision, and for all its shards at once. All members of a shard could
leave together, and a cap disappeared when the nodes that reported it were down. Either way F passed the shard.

## Liveness for each replica

*Options.* (a) Keep each node's last report, and let the best one bound a shard. That needs a vector per shard in the site
summaries. (b) Report only the exceptions, as lags, and stop the limits that the best replica lacks.

*Choice.* (b). A healthy node's report stays one context, and the aggregator scans the shards only when the lags or the node
sets change. It replaced the random delays and the test whether peers follow a node's stream: a node is live when F has no cap for it.

A stopped limit can be below a token from a failed site. Letting it rise once would pass the replica that returns first, so it
rises only when a hidden write needs it.

*Wrong guesses.*

- A replica dropped its bound at the moment that it reported the lag. F then passed the halves of a divided shard one after the
  other, by milliseconds. The lag now comes 0.5 s earlier.
- With no counting replica, all members' limits were stopped. Two members that were up but behind could then not write.
- A start waited for the echo of every peer that it heard. A peer that could send but not receive blocked it until the heal.

## Routes instead of leaving

Caps are per node, so a node that leaves for one shard writes in none, and with many failed links some shard has no origin left.
Relaying only heartbeats would avoid the cap, but leaves that replica stale for its own site. Sending all messages through a
third node needs no change in replication, and makes the choice of who leaves a rare fallback.

Probes on slower paths undid newer ones until they had sequence numbers. A request that a change of route dropped was repeated
only after seconds; the source now says that it does not know the transfer.

## Witnesses

With the rules above, a group that returned 0.3, 0.6, 1 or 2 s before two others failed served all 24 unchanged keys, on 12 node
processes. At 0 s it refused one shard, because no reachable node knew what had changed.

Making the witness bound F, like a replica, would stall F whenever its link failed. Instead each member sends its list before
its report, and the stopped limits do the rest. In 900 seeds of overlapping and rolling outages, about a fifth of them with no interval at
all, 2 still refused a partition that had not changed. Their cause was not traced. On node processes all 24 keys are now served
at 0 s too (two runs).

## Fences

The trial had an interval, two epochs and a rule in the origin. Here the follower just keeps acknowledging its old position, so
the origin needs no rule. The epochs went, because a map drops a member only after the others hold what it acknowledged.

A member with an undetected old disk may have lost a write that it acknowledged. Forbidding its promise outright would bring
back a dead node's cap at the first restart of any peer. It may continue a fence that was in force at its disk's last position,
and publishes the time since as a gap.

Of seven rules removed one at a time, `FenceTest` noticed six. It missed that a newly activated member withholds up to its start
position, because the origin's timeout aborts the write first.

## 1,008 nodes

One simulator seed of `AGED_CLUSTER`, before the witnesses and the one-batch write: ids after 1,008 replacements, 20 dead
nodes, a restart every 10 s and a pause every second.

| | before the large outages | whole run |
| --- | --- | --- |
| token, p50 / p99 | 33 / 98 B | 33 / 475 B |
| visibility at p99, probed every 250 ms | between 750 and 1,000 ms | |
| avoidable refusals | | 0 of 55,052 |
| takeovers, with two cold starts | | 38 |

A second seed, with everything above, had tokens of 54 / 115 B and 54 / 409 B, visibility of at most 759 ms at p99, no avoidable
refusal in 55,473 operations, and 25 takeovers.

With [wider dots](wider-dots.md), two sets of five seeds had no violation and no avoidable refusal:

| first seed | judged operations | token p50 / p99 before the large outages | in the whole run | visibility p99 |
| --- | --- | --- | --- | --- |
| 44000000 | 281,898 | 61 / 157 B | 65 / 423 B | at most 1,003 ms, probed every 250 ms |
| 44000010 | 278,662 | 68 / 161 B | 72 / 483 B | 807 ms, probed every 25 ms |

The second set misses the targets of 64 and 160 B. Most of this workload's keys have a sort key, which costs 8 B a dot.

## Random failed links

On 12 node processes, 200 sets of 2 to 20 failed links, half of them one-way, followed each other with no heal. From 3 s after each change,
every site read and wrote each replica set that it could reach. None of the 114,996 requests was refused. There was no other load.

Under load, at 25c83e25, four clusters of 12 processes each ran 50 other such sets of 10 s, with the main job's traffic at 24,000
operations a second on 200,000 keys. Each shared an 8-core machine with its generator, with `--heap 768m --storage-memory 256m`. Of
50.6 million operations 16,418 failed, all with `UNREACHABLE`. `bench`, which judges the last 7 s of each set, found none avoidable, and no violation.

## The last failures of rolling outages

Ten of 500,000 default seeds failed an availability check in an outage. Their traces showed these causes, and each has a script in
`WitnessTest` or `RestartAvailabilityTest`.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 20072401, 20149206, 20216569, 20376374 | A replica refused a shard's key although it had a list. Lists named partitions, so it could not tell a change that it held from one that it lacked. This was inferred from the watermarks. | [Lists name dots](wider-dots.md). |
| 20032092, 20044579, 20458087 | A sole survivor's undecided write ended its list a second early. Its site's frontier passed the write at the abort, just as the site was cut off. | A list ends at `received`, and names the undecided writes. |
| 20201633, probably | A cap was under a millisecond too low for a hidden write. | A returned replica asks for lists even if a peer is up. Merging lowers no cap below what hidden writes need. |
| 20039748 | The source of a transfer restarted, and said so only to requests that had received no chunk. | It says so to all, also for ranges. |
| 20024617 | All nodes restarted with wrong clocks, except one that could send but not receive. They waited for its echo. | After a timeout they take its time without one. |

*Wrong guess.* Reporting the end of the longer lists raised caps past undecided writes, and 12 of 782 outage seeds failed. A list now raises
a cap only on demand. That also keeps F away from most writes that the replica has missed.

Afterwards 8,000 seeds of `ROLLING_OUTAGE` passed. The audit then found on node processes that the lists of successive survivors were not joined.

## Judging every scenario

The scenarios with random faults draw short timeouts and clients that never rebind, so judging their users would have needed an exemption for
most seeds. Four further users are judged instead, whenever the active faults are within the promises. That is only about 38 operations a seed,
against 1,260 in an outage.

29 of the first 14,703 seeds failed. Most were errors of the check: two replicas in one group or one that is leaving, two live sides, and
bounds on tokens and tables while a fault stalled the frontier. Four causes were faults:

- A node whose replicas all lagged bounded nothing, so F passed its own stream by a few milliseconds. After a restart it took that for an old disk.
- A catch-up waited five timeouts for a source that could still send but no longer receive.
- An aggregator that received nothing resigned only after 2.5 timeouts, and its site had no new frontier for over three.
- The client failed a write after 200 ms at a replica that was outside the live set, although that replica was answering.

The new users also met a stale read (seed 44810079). Two remounted members continued a fence that its origin had passed half a second before
their disks' last position. A fence now continues only if it is above the stream's watermark (`FenceTest`).

## Open

A write can still stay hidden if a failed site's frontier had passed the end of every list (45057743).

A list still ends when its sender's replica gets a gap. Continuing it would be safe only if the gap proves that no disk was old.
