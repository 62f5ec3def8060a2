# Meeting the availability targets on real processes

## Problem

The simulator showed no avoidable refusals, but `bench` did. With two groups down it had none either: they all came in
the ten seconds after a crash was healed, mostly as `OVERLOADED`. A healed partition had none.

All figures are single runs of 12 nodes at 48,000 ops/s on 14 cores of a host with a load average of 100 to 250, so only
large differences mean anything. The tests in `OverloadTest` isolate each change.

## What a restart costs

A node took 3.3 CPU seconds to replay a 25 s log, and 2.7 s of wall time: 1.4 s for the JVM, the configuration and Netty,
0.4 s for RocksDB, and 0.8 s for the log. No step dominates. It then spends 10 s or more in the optimizing compiler, which
took 60 to 75% of a new cluster's CPU. Until then it serves far fewer requests than its peers, and sheds the rest.

## Changes to the client

The client took one slow node for an overloaded cluster, in three ways.

| change | isolated test: before, after | `two-group-outage`, avoidable refusals |
| --- | --- | --- |
| none | | 3,189 (a new cluster, beside another) |
| 1. a shed request moves to an uncongested replica without the retry budget | 12,998 and 50,000 of 50,000 reads served | [within the noise](ablations.md) |
| 2. a replica whose client queue is full is the last choice | some refused, none refused | 1,705 with 1 |
| 3. a node that reports itself unavailable gets no queue, and its shedding fails nothing | some refused, none refused | 58 with 1 and 2 |

The first two were guessed from the code and from a count of error messages, and left the real cause in place. The
checker's examples showed it: all were writes to shards with one survivor, failing in the same instant. They had waited
for their second replica, reached it together as soon as it listened, and had no other replica to move to.

Change 1 keeps the bound on retries when all nodes shed, because every link is then congested after its first refusal.

## Tried without a clear gain

- **No uncommon traps** (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`). The nodes' CPU doubles for several
  seconds at each fault and heal, and the guess was deoptimization. After a healed partition it stayed above 6 cores for
  5 s instead of 7 s, but the dip in throughput was the same (29,000 and 31,000 ops/s). Not adopted.
- **Compiler threads at nice 5** (`-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=5`). With Linux autogroups, a
  node's share of a crowded machine is divided among its threads, and three compilers outvote the event loop. Most
  published runs use it, but its gain was not isolated, and the JVM warns about it unless run as root. It became a default later.
- **Two benchmarks at once on a saturated host.** The generator gets the share of one node, falls seconds behind, and
  takes that for overload. One such run had 326,000 avoidable refusals, and 97,000 when repeated alone.

## The catch-up multiplied its own traffic

The guess was that catch-up was slow because restarted nodes are. A log of every request and chunk showed a livelock.
A node that had just started needed 1 to 3 s to accept a connection. Meanwhile it asked every 0.5 s for the whole window
of 4 MiB again, and changed its source every 1.5 s. One source had 21 MB queued when its connection opened, nearly all
of it for transfers that had been abandoned, and the one chunk of a shard with one survivor waited 6 s behind it.

Single runs of a 20 s outage of two groups, with 12 nodes and the generator on 8 cores, at 48,000 ops/s:

| change | from listening to the frontier, one node | avoidable refusals | convergence |
| --- | --- | --- | --- |
| 1. few missed rows are read by key (`SettledKeys`) | 12.0 s | 4,197 | 21.2 s |
| 2. and a live source is preferred to one that is catching up | about 12 s | 5,636 | 20.3 s |
| 3. and a window is sent again only after a gap, starts at 3 chunks, and a source's receipt extends the wait to 5 s | 3.1 s (all five: 3.1 to 5.1 s) | 794 | 12.1 s |

Changes 1 and 2 gained nothing until the queue was gone. After change 3, a shard with one survivor finished 1.5 s after
the node listened, before any other, and the nodes in the log received no shard twice. The remaining refusals came
before the nodes listened. Waiting 5 s for any live source, with no receipt, failed
`catchesUpFromAnotherPeerWhenTheOneFurthestAheadGetsNoRequest`.

Change 1 brought a bug. Its cursor can answer within the call, which the store's never does, so `fillWindow` looped for
ever once a new map had replaced the replica. 1,400 seeds missed it; a run of 3,000 others found it.

A trace on separate machines found one more cause. The cost of a full queue at the only live replica exceeded the
penalty for a node that is not live, so reads and hedges went to the restarted node, which refused them.

## A closed loop on starved survivors

With 12,000 users and seven survivors on two cores, throughput falls to 1,000 to 12,000 ops/s for several seconds at an
outage, and nodes leave the frontier. The guess was that client work starves replication. In a profile the optimizing
compiler had 61% of the CPU and the event loop 27%, of which reads and writes of clients were a fifth.

| variant | runs | lowest second, ops/s | nodes leaving the frontier |
| --- | --- | --- | --- |
| none | 5 | 1,000 to 5,000 | 1 to 8 |
| a connection's turn ends after 1 ms, checked every 16 requests (not adopted) | 5 | 1,000 to 32,000 | 0 to 5 |
| C2 threads at nice 10 | 1 | 10,000 | 0 |
| one C1 and one C2 thread | 1 | 11,000 | 1 |
| C1 only | 1 | 21,000 | 2 |

The runs were on two machines and differ mostly in how far compilation had come. The remedy is in the JVM's options
([jit-compilation.md](jit-compilation.md)).

## From c8acfe8 to da3a580

The later commit has the ahead-of-time cache and other compiler options. Both sets of runs had twelve nodes and the
generator on one 8-core machine, but other machines and seeds, so only a change in most rows means anything.

| avoidable refusals | c8acfe8 | da3a580 |
| --- | --- | --- |
| `two-group-outage` | 825, 2,629, 4,684 | 0, 0, 700 |
| `staggered-outage` | 0, 2 | 0, 41,495 |
| `rolling-outage` | 0, 31,520 | 0, 0 |
| `one-minute-outage` | 964, 23,042 | 401, 2,125 |
| `ten-minute-outage` | 501 | 0, 319, 4,479 |
| the same, 1,000,000 keys | 18,055 | 0, 118, 41,010 |
| `three-group-outage` | 26,283 | 12,361 |
| `scans-and-multi-gets` | 282,539 | 329,673 |
| `rebind-storm`, during the outage | 143,789 | 637,629 |

Runs without a refusal are more frequent, and the worst runs are no better. Overload left 78 to 96% of the best 5 s before,
and 85 to 92% after. With `-XX:TieredStopAtLevel=1`, `node-failure` at c8acfe8 had 0, 2,803 and 590,256 refusals, against
100,000 to 219,000 with the default JVM.

The overload runs need `--threads`. On five or six CPUs `bench` chooses one or two load threads, which fell up to 5 s
behind in four trial runs, and the nodes then served 63 to 89% of their best 5 s.

## Open

- On one 8-core machine, about half of the healed crashes have refusals, and the same workloads with two nodes on
  each machine have none. What remains is the CPU that a new JVM needs, not the protocol.
- With a core for each node, `node-failure` has `OVERLOADED` refusals in the seconds after a paused node resumes. The
  resumption alone caused no refusal in four runs at 160,000 to 240,000 ops/s. The comparison of replicas, which starts
  then, did in two of four: it saturates the generator's two cores, and the client's queues then overflow while the nodes
  have CPU time to spare.
