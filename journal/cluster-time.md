# Cluster time never steps back

## The problem

In 305a098 a node followed a majority of its peers' wall clocks, in both directions. Two groups that were an hour ahead
for 20 s were such a majority for some nodes. Their positions stayed an hour ahead after the correction, so they refused
writes as `VERSION_EXPIRED`. With a majority of the cluster ahead, every token became `TOKEN_FROM_FUTURE`.

## Options

| Option | Result |
| --- | --- |
| Follow the median over all failure groups | Not built. It needs the clocks in the site summaries, and still moves with a wrong majority |
| Step forward to the time of a quorum of neighbors | Not built. A node that is ahead cannot step back, so a minority that is ahead would never agree again |
| **Step forward to any neighbor's cluster time; wall clocks only slew** | Chosen |

With the third, the reference for slewing hardly matters: a wrong one moves the cluster by 1.8 s an hour, and all nodes
follow. The median of a node's own peers is therefore enough. A sample is not corrected by half the round trip, because an
overestimate would let two nodes push each other forward without end. Nodes thus agree within the delay between them, and
closer while their wall clocks are right.

Peers alone do not connect a large cluster, in which nodes with the same index share their shards. Each node therefore also
compares its time with its aggregator, and each aggregator with one other, once per failure timeout.

The event loop caches the monotonic clock. A message that is read after a pause would have stepped the time by the length
of that pause, so a step reads the clock again.

## A start with no running node

The first version continued from the highest position in the node's own log. Simulator seed 69 then read stale data: all
nodes lost power with their clocks behind, one returned with an old disk, and its gap ended below positions that it had used.
The floor now includes the logs of all peers that are heard, and a gap opens only `max_clock_ahead_micros` after the time is
established. If the wall clocks are far behind the floor, the time starts a minute above it.

That minute is a margin, not a proof. An old disk is still unprotected if all nodes restart with clocks that are behind,
and every peer that it hears had stopped over a minute before it did.

The margin was at first also added when only a queued status was behind the log. On 108 starved nodes that moved the whole cluster
by a minute. It now needs the wall clocks to be behind too.

Two more findings: a status that was sent before a node started left the cluster 3 s behind, so a start now needs a status
that echoes it, or one that agrees with the wall clock. And a cluster that had not formed gave clients a time that its next
start forgot, so clients get none before the node is live or has a frontier.

## Time that only lost disks had logged

No node can continue above such a time if all others restart with clocks behind. A key that was rewritten then had a lower version
than its lost write, and was served.

| Option | Result |
| --- | --- |
| A larger margin | The surviving disks can have been offline for any duration |
| A lease on time, outside the volume | A periodic fsync on every node, and no help if the hosts are destroyed |
| Refuse all keys of a lost shard | Exact, but applications could no longer repair keys by writing them |
| **Refuse all keys only if time has started from wall clocks since the loss began** | Chosen. That time origin spreads as a maximum, and costs 8 bytes in a status |

A node whose log overlaps a time that began without it starts a new origin as well. The host record keeps the origin across a wipe.
Except in a new cluster, a start from wall clocks now always waits half a failure timeout for a running node.

One execution is left, which no design that serves rewritten keys can see. The holders restart in a partition with clocks ahead, and
write. Every host that knew that time is then destroyed or stays unreachable, while the others never stop. The rewritten value is the
latest, but its version is lower. Similarly, a site's session without tokens can write below a lost dependency if its own record was
destroyed too (seed 42004324 of `VOLUME_FAULTS`).

A lease was tried later, for [old disks](restart-gaps.md#what-remains): the host record kept a bound 5 s ahead of cluster time, and a time that
had restarted from wall clocks stepped to it. It was not kept. After a quick restart of all nodes cluster time is then ahead of correct clocks, which
`ClockAndIdentityTest` forbids, and its effect on the stale reads was not measured. Ending only the gap at that bound, without moving the time, is untried.

## A minority of wrong clocks

Expiry made a forward step harmful. Two of six sites were the majority among one node's peers. When three sites rebooted 5 s before the others, that node
stepped all of them by the error of an hour, or by the margin of a minute if the two were behind, and a live value expired.

| Option | Result |
| --- | --- |
| Start only with samples from a quorum of the cluster | Two rebooted survivors of six sites got no time: 2 of 859 simulator tests failed |
| **Start from what most of all sites have reached, or the lowest sample if fewer answer** | Chosen. The margin does not overtake a clock that is above the logs. Without a quorum the earlier limit of 15 s applies |

A node samples one node of each site only while its peers have no time either, or their clocks are over 250 ms ahead. By reading, a local majority that drifts more slowly
than the slew stays inside that tolerance, and still takes the cluster with it. `ExpiryTest.countsAnErrorOfAllClocksAtARebootAsDowntime` has the two executions that no node can distinguish.
A majority that was ahead [still expired values](bugs/reboot_with_fast_clocks_expires_values.md), so the start now takes the lowest clock that is above the logs.

## Result

On 12 local nodes, with five sites and then seven sites an hour ahead, no probe was refused during the error, after the
correction, after a restart of all nodes, or in the two-group outage that followed (one run each). A quarter of the
simulator's seeds now have wrong clocks in any number of groups, and its availability oracle counts those nodes as healthy.

## Details: Time

Cluster time runs on the monotonic clock and never steps back (`ClockSynchronizer`).

- A node steps forward to any later cluster time that it hears from a peer or from its aggregator. One that starts takes
  its time from them.
- Wall clocks only slew it, by at most 0.5 ms a second: toward the node's own if that is within 250 ms of the median of its
  peers', and otherwise toward that median. If that is over 250 ms ahead, the time goes only as far as most sites' clocks. A node logs `clock_corrected` when its own differs by more.
- Each node keeps its time in `/dev/shm`, with a reading of the machine's monotonic clock (`VolatileTimeFile`). After a restart without a reboot, that
  replaces its wall clock until it has the time again.
- If no node has a time, it starts from the lowest site's clock that is above the logs (`SiteWallClocks`),
  once a quorum of its peers' failure groups has answered. An aggregator without such a quorum
  counts the other aggregators too, while its site is connected. If that start is
  over 15 s past the node's frontier, as it is with the margin of a minute for clocks that are behind the logs, its site must also hear a quorum of the whole cluster, since the others may be running. It is never below a
  position in their logs. That start is a new **time origin**, which spreads with the statuses and is logged. A disk that has not been
  heard since may have used later times.

Clients take the time from nodes. A version more than 1 s ahead, or more than 30 s old, is refused.
