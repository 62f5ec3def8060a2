# Online topology changes

## Problem

A change must keep every guarantee at each step, survive any crash, and stay off the request path. The simulator has to
run the same decisions as production.

## Design

The command line plans a *target*, and a pure function maps (current map, target, reports, time) to the next map. The
Raft group stores only the map and the target. There is no stored list of steps, so resuming after a crash, changing
the target midway and undoing a change are the same code. The function's one piece of memory, the time at which a
stream was first seen sealed, can be lost safely: a later time only waits for another checkpoint.

Each Raft entry is the whole state, applied by compare-and-set, so a snapshot is just the last entry. At 1,008 nodes an
entry has two maps of 115 KB. Deltas were not built.

Ratis starts with the first change. Until then a node loads none of its classes and has no thread for it. Afterwards,
on an idle cluster of 13 nodes with TLS, threads other than the event loop and the compilers used 1.4 to 1.8% of a core
on other nodes, 2.0 to 2.1% on followers and 2.7% on the leader.

## What went wrong

[Deleting copies](deleting-copies.md) later replaced the seal time, the periodic checkpoints and the relaxed groups.

- **Drops waited for the 30 s checkpoint interval.** Replacing a node in an idle cluster of three spent 28 s there. A node
  now checkpoints every 2 s while it holds a sealed stream, and that step takes 3 to 4 s.
- **The seal time is not a bound on the stream's positions.** A write may be up to 1 s ahead of cluster time, so the
  checkpoint must pass the seal time by that much. Found by reading, not by a test.
- **Ratis refuses to go from one voter to three**, because the new ones would be a majority. The leader retried forever
  after a reset. Voters now join one at a time.
- **Ratis shuts down for good after a long pause of the process, and exits the JVM on some errors.** Both are turned off.
- **New failure groups cannot simply come last.** Under the old groups a new replica set may be unwritable, and under the
  new ones an old set may. During the change, sites are dependent only if they are under both.
- **A split stalled its shards' writes.** Members install a map at different times, and dropped the appends of the other
  key range, so each stream needed a transfer. `SplitRouter` now divides such an append, or holds it for the map.
- **A follower could accept an append after it had promised not to.** Appends that waited behind a gap survived their
  origin's restart. If the origin had lost its disk and continued its stream without them, a write appeared at one replica
  only. Found by reading while `SplitRouter` was designed; no seed had hit it. `StreamGapTest` scripts it.
- **With three sites, two dead nodes are also two of three voters**, so `--force` could never commit. That is why
  `reset-control` exists.

## Measurements

`bin/bench-topology-changes DIR --rate R ...` runs the marketplace workload with WAN delays, grows the cluster from 12 to
36 nodes, kills and replaces a node, and drains a site. All runs shared a 32-core host with unrelated benchmarks and
builds, at the load averages below, so they show correctness but do not settle the latency target. Figures are the worst
per-second p99 of each phase in ms, over all operations and (in brackets) over local reads.

| rate, keys | host load | steady, 12 nodes | grow | replace | drain | failed operations | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000, 200,000 | 102 to 125 | 220 (7) | 369 (264) | 214 (33) | 216 (36) | 0 | 0 |
| 10,000, 200,000 | 45 to 54 | 212 (26) | 381 (255) | 224 (40) | 218 (58) | 0 | 0 |
| 50,000, 1,000,000 | 25 to 111 | 212 (14) | 2,605 (2,638) | 14,680 (14,418) | after the load | 863,633 | 0 |
| 50,000, 1,000,000 | 103 to 157 | 212 (26) | 10,289 (10,420) | 283 (184) | 264 (217) | 575,821 | 0 |

At 10,000 ops/s, growth took 39 to 42 s, the replacement 16 to 18 s and the drain 18 to 20 s. The overall p99 stayed
within 1.9 times its steady value, but that of local reads did not. In the second run it followed the nodes' CPU use,
which went from 5 to as many as 31 cores while 24 JVMs started and compiled on the same host, and it peaked before any data moved.
The worst second for writes (545 ms against 261 ms) was that of the split.

In the last run the host had no idle time during the growth, and about 300 runnable threads. In both runs at 50,000 ops/s
the load generator itself fell 5 s behind. An earlier run by hand at 20,000 ops/s, at load 60 to 115, also had 82,710
OVERLOADED failures and no violation.

A further run used TLS and 4,000 ops/s. It killed the leader while adding a site, paused it while changing a replica
count, killed all five voters while changing a group, and wiped the leader's disk while restricting a keyspace to a
region. All four changes completed, with no violation. Operations failed only around the time that the five sites were
down.

A later run at 50,000 ops/s (300,000 keys, 16 cores, load 30 to 70) had no violation. The worst per-second p99 was 212 ms
when steady, 225 ms during the replacement and 222 ms during the drain, but 11.2 s during the growth, with 622,614 failed
operations. The cause was 24 JVMs that started on the cores of the running nodes, as the next runs show.

### Separate machines

Each node had a virtual machine of 2 cores, at 50,000 ops/s and 1 million keys. No operation failed, and there was no violation.
Figures are the worst per-second p99 in ms of all operations, of local reads and of writes.

| version | steady, 12 nodes | grow | replace | drain |
| --- | --- | --- | --- | --- |
| 63974b9 | 216, 35, 281 | 410, 119, 586 | 221, 41, 283 | 233, 104, 293 |
| with `SplitRouter` | 218, 55, 281 | 257, 150, 344 | 221, 54, 276 | 222, 38, 281 |

The worst second of the first run was that of the split. Transfers needed no pacing at this size of data.
