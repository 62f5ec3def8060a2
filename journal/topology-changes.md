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

## Details: Changes of policy

A plan names every difference in keyspaces, failure groups, regions and round trips. For each affected keyspace it gives
the bytes to copy and to delete, and the homes whose write round trip changes. The bytes are the measured size of the
stores, divided equally among keyspaces and homes. With `--json` the fields are `policy_changes` and `costs`.

## Details: Dead nodes

A node that is named for removal is treated as dead if for 5 s it does not answer and no other node hears from it. The
plan says so. A node that only the command cannot reach, or that returns before a shard has marked it `DEAD`, hands over
its replicas like any live one. If one dies while it is being removed, name it again with `remove-node`.
Removing a dead node lifts its cap from the frontier and from tokens.

Such a node may only be cut off, and go on serving the [site's session](../docs/site-session.md#terms). If a majority of that session's registrars
is silent, as when the only node of a site is replaced, the site therefore refuses Redis commands without a token. The command and
`topology status` then name the node (`unconfirmed_node_ids` in `--json`). Once it has left the map, make sure that its process has ended, and run:

    bin/causalkv topology confirm-stopped ID --seed ...

With `--directory`, the command that completes the change stops the process and confirms that by itself.

An acknowledged write is on two sites, so one dead member of a shard loses nothing. If a second is dead, has lost its
disk and not yet recovered, or has not caught up with the dead one since its volume was remounted, the change is refused with exit status 1:

    Possible data loss: shard 4 (about 5.00% of keys) has lost its copies on eu1/0, eu3/0: acknowledged writes that had
    reached no other replica would be lost

Restart one of the nodes, or remove them with `--force`. The shard then refuses the keys that have not been rewritten, until
you [restore it or accept the loss](../docs/operations.md#a-shard-is-lost). A shard with no live replica cannot be moved even by force.

## Details: How much moves

For the default topology with 3 nodes per site, by the estimate of `--dry-run`:

| change | data moved | minimum for the same loads | highest load afterwards |
| --- | --- | --- | --- |
| add a node | 2.1% | 2.1% | 1.03 |
| replace a node | 2.8% | 2.8% | 1.00 |
| remove a node | 2.8% | 2.8% | 1.46 (the two others of its site) |
| grow to 84 nodes per site | 96.4% | 96.4% | 1.00 |
| drain a site | 8.3% | 8.3% | 1.08 to 1.19 |
| one keyspace from 3 to 4 replicas | 5.9% | 5.9% | 1.00 |
| put ap1 and ap2 in one group | 11.8% | 0% (replicas swap sites) | 1.00 |

Shards split but never merge. Growth by a multiple keeps 7 shards per node. Growth from 12 to 1,008 nodes by one node
per site at a time stays within 44 shards per node and 1.10 times the mean load. All splits of a change come
first, so growth by a factor of N briefly gives each old node N times its shards; grow by at most about 4 at a time.

## Details: The steps

A change is a *target* placement and a sequence of maps that leads to it, each with the next epoch.

1. One map adds the new nodes, sites, failure groups and keyspaces, and splits shards. A split keeps the members, so it moves no data.
2. Each shard then changes its members by itself. Every step needs a report from each live member under the current map.

   | step | condition |
   | --- | --- |
   | a dead member becomes `DEAD`, and another seals its stream | no second copy is lost, or the change is forced |
   | new members become `JOINING`, and copy the shard | no member has `--max-copies` copies in progress |
   | they become `ACTIVE`, with a stream that starts 1 s ahead | they are within 2 s of the others on every stream |
   | old members become `LEAVING`: they no longer count as a second copy, and seal their streams once the active members hold all that they acknowledged | all new members are active and have started their streams |
   | a `LEAVING` or `DEAD` member is dropped, and the former deletes its copy | all new members are active, none is recovering a disk, and each holds every write that the old one acknowledged or coordinated |

3. A removed node leaves the map when it is in no shard, is no voter, and has learned that it is no [registrar](../docs/site-session.md#terms).

No step deletes a copy before its replacement is durable. A canceled join waits for the other members like any departure.
A node that was marked `DEAD` never deletes its rows, since they may be the last copies. Erase its volume once `status` lists no lost shard.

## Details: Benchmark

bin/bench-topology-changes /tmp/changes --rate 10000 --users 20000 --key-scale 0.2

This grows a local cluster from 12 to 36 nodes under the marketplace workload, replaces a dead node and drains a site.
It prints the p99 of each phase and the checker's verdict, and takes about five minutes. The 24 new JVMs start on the
cores of the running nodes, so on a busy host the growth measures that contention. [Performance](earlier-performance.md#topology-changes)
has the figures from separate machines.

## Details: Rolling restart and upgrade

The command restarts one node at a time, or with `--by-site` one site at a time. Before each step it checks that the other
nodes can keep every key readable and writable: that they have the replicas, a quorum of failure groups, a majority of each serving site's [registrars](../docs/site-session.md#roles), and a relay for each
[failed link](../docs/frontier.md#failed-links). After it, it waits until the nodes have been serving for 3 s. A node
stops gracefully on SIGTERM, and clients retry elsewhere, so no request fails.

## Details: Map changes

A context carries the newest map epoch that its session has seen, and a node with an older map refuses it. No replica
can therefore overlook an origin that it does not know yet. A split divides a replica's entries and keeps its
watermarks, which hold for any subset of its keys. An append that crosses a split is divided in the same way, or waits
for the map (`SplitRouter`). [Topology changes](../docs/topology-changes.md) gives the steps.

Only the drop of a member deletes a copy, and `DeletionRule` decides it. The member first stops counting as a second copy.
Once all members report that map, the highest position that any has received is a barrier. All others must be complete up
to it with no gap, and have the member's sealed stream in a checkpoint (`Handover`).

A newer epoch in a multi-get repeats a read, because the replica may not have known an origin. It does so only once: a
new stream starts above the watermarks that all members reported under the preceding map.
