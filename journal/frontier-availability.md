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

## Details: Reports

Every tick (40 ms), each node reports to its site's aggregator (`Reporter`). Aggregators exchange site summaries, intersect
them, and send F to their nodes (`Aggregator`). A node that is silent for the failure timeout (1 s) is left out. A node is
**live** while it reports, extends all its own streams and has no cap.

Heartbeats and reports run every tick only while some node is **busy**: it has had a write above F, or has not been current, in
the last 5 s. Otherwise they run every third tick (`RoundSchedule`). A site's F waits for the summary of its farthest site, so
nearer sites send theirs only every second or third tick.

Each replica counts by itself, so a node that rebuilds one shard serves its others.

| State of a replica or stream | Its effect on F |
| --- | --- |
| stream of a live origin | bounds the timestamp |
| stream of any other origin | bounds that origin's limit, which becomes a cap |
| live origin's stream, stalled for 1.5 s | is reported as a **lag**; after 2 s it bounds nothing |
| replica that F has passed, or that is empty | is reported as a lag, and bounds only its own stream until it is within 0.5 s of F |

For each shard the aggregator takes the replica whose lag names the fewest live origins, and stops the limits of those
(`ShardBounds`). If no replica counts, it stops the limits of all members that are not known to extend their streams. A dead
node's cap therefore survives a pause of its last peer, or a restart of the whole cluster. While no node reports, those that have yet to verify their
disks report the time alone, so that F advances and can [verify](../docs/protocol.md#recovery) them.

- A capped origin coordinates no write. It still serves reads and acknowledges. Its cap rises as its peers catch up.
- Caps within 0.5 s of each other are merged, so sites that fail together cost a token one cap. The timestamp stays at a cap
  until it can pass it by that much. No cap is lowered below what a hidden write needs.
  An id that no node has takes the higher limit of its two neighbors.
- An aggregator leaves others out only while it hears from, and is heard by, three independent failure groups (two, in a
  cluster of fewer than five; an added site counts once it has a replica). Otherwise its site is **isolated**: F stops, writes are refused, and clients rebind.

## Details: Writes above a cap

A session can be past a cap, for example after it has crossed a partition with two live sides. Its writes are stored and
acknowledged, but stay **hidden** from sessions that are below the cap. The nodes report the limits that such writes need, and a
cap rises to them if no reachable replica prevents it. Hidden writes may use a sixteenth of `max_unsettled_bytes` (16 MiB a
node). Beyond that they fail with `CONTEXT_EXCEEDS_CAP`, and other writes go on.

## Details: Aggregators

The nodes of a site take over in the order of a hash of their ids, the first after 375 ms without a view, and three more each
second (`TakeoverOrder`). Other sites probe only the first three. An aggregator resigns when it shuts down, when it is a laggard, and when it has been
isolated for 1.5 s, since the fault may be its own machine's. A node that shuts down withdraws its report at once.

A node measures these times, and a link's silence, without the delays of its own ticks (`TickClock`). A machine that is short
of CPU time therefore takes over later, instead of adding work.

Summaries are relayed only over silent links. The set of live nodes is sent only when it changes, and to silent nodes.

## Details: Fences

A cap costs every token about 8 bytes, so the cap of a node that stays down is lifted (`StreamFencer`).

1. After 3 s of silence, each other member of the shard durably promises to acknowledge no further write of the origin up to a
   position slightly in the future, and keeps renewing that.
2. A member that has every promise, and all that the others have received, knows all that the origin can commit up to there.
   Reads and reports then pass the stream up to that position, but no further than the shard's other streams.
3. A received write whose decision is unknown holds the fence back until its resubmission has settled.

Watermarks do not change, so the origin simply continues when it returns. Every start repeats the promises that an old disk may
have lost, which delays the node's first acknowledgment by about 0.6 s. A member that continues a fence after a restart publishes its downtime as a [gap](../docs/frontier.md#gaps), which travels with its promises.

A cap stays if a second member of the shard is down, if a member has lost its disk, or if one has restarted before the fence
was in force. With a cap or a fence, a snapshot read states its validity for each stream (`CappedValidity`), so a multi-get still takes one round.

## Details: Witnesses

While a member is down and at most two are up, those send the dots of their writes to a node in another failure group
(`ChangeRecorder`). If they fail as the first returns, it fetches their lists (`ChangeFetcher`). It then refuses only the reads
that a listed write can affect, as it does for a dot in a token.

- A list is usable if it starts at or below the replica's watermarks, or the end of another usable list.
- A list raises a cap only as far as hidden writes need, because the replica must refuse each listed write that F covers.
- Lists are kept in memory. At 131,072 dots, those of one origin and locator are merged, and a list that stays above half of that ends.
  A node builds, and keeps, at most one dot for each 128 bytes of `max_unsettled_bytes`, which can end a list sooner.
  A list also ends at a restart of a member, and at a change of the shard.

## Details: Limits of the promises

- **Overlapping outages.** A replica that returns as its last peers fail refuses the keys that changed while it was down,
  since no reachable node has them. A [witness](../docs/frontier.md#witnesses) tells it which they are. If no witness has a whole list,
  no reachable node knows, and the replica refuses the shard until a peer returns. Writes that depend on the missing part can then stay
  [hidden](../docs/frontier.md#writes-above-a-cap), because showing them would make the shard unreadable for their readers.
