# The CPU time that an outage and a heal add

**The problem:** [at the full size](time-at-full-size.md#earlier-runs), gap checks took 21% of a survivor's loop in the heal, and the codec of contexts 12 to 14% in the outage.
Four survivors served almost nothing for a whole outage, for an unknown reason.

**The decision:** no read scans a collection whose size depends on the fault. Each such collection has an index, which is built on demand, once for each change. That changes no answer, message or format.

## Each change alone

Microbenchmarks on one thread, by its CPU time, on a shared host with a load of 20 to 45. A cell has the median of three alternating runs of 29672653 and 98b57afe; a run is the best of seven repetitions, and runs differ by up to a factor of two.
A third of the nodes have rebooted, each with a gap in 18 shards. Their ids are random, and the context has two caps and two dots. The benchmarks are not in the repository.

| operation | change | 128 nodes, 720 gaps | 1,000 nodes, 5,994 gaps |
| --- | --- | --- | --- |
| `truncateFrontier`, once or twice a request | merged intervals (`PositionIntervals`), cached for each frontier | 1,341 → 43 ns | 9,810 → 52 ns |
| `isPassedBy`, for a read that a client may cache | only the first range of each origin, and an early exit | 3,206 → 6 ns | 34,579 → 4 ns |
| `containsDot`, for each dot | merged intervals of each origin (`RangeIndex`) | 36 → 8 ns | 63 → 7 ns |
| `addGapDots` and `addOperandDots`, several times a request | no list of operands, union of caps or filter of dots | 139 → 88 ns | 241 → 137 ns |
| writing a context of 120 or 592 bytes | cached encodings of node sets (`NodeSetCodec`) | 321 → 147 ns | 1,966 → 249 ns |
| reading it | the same | 516 → 196 ns | 2,860 → 368 ns |
| `lowerFrontier`, twice a tick | an array instead of a map, and one cap for each limit | 18 → 5.8 µs | 179 → 22 µs |
| `includesGaps` for an outdated copy, for each origin in a message | a linear merge, and explicit `equals` methods | 3.2 → 1.2 µs | 4.1 → 0.9 µs |
| closing one range, with the new table's `UnverifiedLimits` | a linear merge, and reuse of an unchanged list | 43 → 29 µs | 333 → 338 µs |
| adding one skipped range, likewise | the same | 39 → 22 µs | 427 → 252 µs |

The codec's figures are for cache hits. A miss costs more than before, since it also encodes the set; that was not measured. The caches take at most about 4 MiB in a process, also in a Java client.

A change of the table is still linear in its size. In a simulated heal of 1,008 nodes, changes took about a quarter of the protocol's time, which was under 2% of a core for each node. So they were not made incremental.

Three changes have no figure of their own. `LostWriteCheck` now tests each dot in an index before it lists ranges. `GapExchange` lists the changes once for all nodes of a site.
And a read no longer computes the dot of every undecided write inside its shard's gaps (`UndecidedGapWrites`), which was found by reading.

## At the full size

Percentages of the event loops' samples, on all 128 nodes, in one run each on the same machines. The later commit has the changes above, and no change of scheduling.

| | e2abbf06 | 9db813ec |
| --- | --- | --- |
| gaps and unverified limits: survivors in the heal | 18.2 | 10.3 |
| the same on returning nodes | 13.6 | 9.7 |
| `GapExchange` on returning nodes | 9.2 | 6.5 |
| `ContextCodec` in the outage, and its node sets | 7.1, 2.0 | 5.9, 0.9 |
| `ContextCodec` in the heal, and its node sets | 8.1, 3.3 | 7.8, 2.7 |
| ticks in the outage, and change lists | 6.9, 3.6 | 6.9, 3.6 |

That was less than the microbenchmarks had suggested. **The wrong guess was two caps:** in the heal, searches for caps took 4.4 points. The following changes came from those profiles.
Their microbenchmarks have contexts with about eight caps, and are otherwise as above. **They were not profiled at the full size.**

| operation | change | 128 nodes | 1,000 nodes |
| --- | --- | --- | --- |
| `mayContainLimit` of a new context | a cache of each cap's position | 116 → 77 ns | 157 → 130 ns |
| the same, four times for each context | and of the last context | 107 → 24 ns | 179 → 45 ns |
| `containsLimits` with equal caps | a test for the same set first | 83 → 38 ns | 208 → 50 ns |
| a union in which neither context contains the other | one merge of both lists of caps, instead of all pairs | 4,838 → 397 ns | 6,580 → 1,424 ns |
| adopting a change list of 20,000 dots | sorting a partition only when it is read | 3.7 → 1.0 ms | |

The last row removes a cost that `ListedDots` had added, which was 3.9% of the survivors' loops in the worst seconds of one heal. Without an index it took 0.9 ms. **That cost was a regression that fed itself:** a survivor that had left the frontier spent 19 to 62% of its loop there, and in one run 15 of 44 followed each other out of it.
Each further list also indexed all earlier dots again, and a slow node gets several copies of a list. Now each list is a layer of its own, and a copy adds only the dots that are new.

Four more changes have only the share that they address. `StalledWrites` no longer tests a write again once the frontier covers its dependencies (1.5 to 4.2%). A transfer's chunk builds its sender's table only if a range could be marked as rolled back (1.8% on returning nodes).
A handoff lists its candidates without a stream (1.0%). A node set at the end of a frame is read as one word (0.7%; within the noise of its microbenchmark).

What remains of the codec is mostly Netty's check of each access, which [stays](jit-compilation.md#branch-profiles-once-the-training-has-an-outage).

## The survivors that served nothing

A node that is behind when its peers fail fetches their [witnesses'](../docs/frontier.md#witnesses) lists, and keeps them until the peers return. **Every read scanned all listed writes of its partition, and all undecided ones of the shard.**
A hot key has the most of those, and is read most often. That fits the report: two of the four nodes had been laggards, the loops had little kernel time and no parked request, and it ended when the returning nodes connected.
Those nodes had no profile, so **the cause is reproduced, but not proven for that run.** The run of 9db813ec had no such survivor, but neither had the earlier run B.

`ListedDots` groups the dots by key and origin, in position order. A read skips those that the replica holds, and takes only the latest missing write of its key, because a version that supersedes that one supersedes all.

| experiment, one run each | before | after |
| --- | --- | --- |
| simulator, 132 nodes, 15 of them slow or paused at the fault: samples in gets during the outage | 945 | 198 |
| the same, in all of the product's code | 3,447 | 1,908 |
| 12 processes at 150,000 ops/s, one paused from 3 s before the fault until 1 s after it: the lists' share of the request path, on the worst node | 52% | 24% |

The processes had too few cores, and different amounts in the two runs, so their throughput says nothing. Most of the remaining 24% was the lookup of the partition and of each series' first dot, which the series now holds itself.

**What remains:** the digest of a sort key depends on the position, so a read of a hot item *with* a sort key still visits each of its missing writes. So does any read for the listed writes that the replica has without their decision.

**Wrong guesses:** repeated catch-ups, each of which walks the source's row cache; and unmet requirements, which each append scans. The simulator had no transfer after the first seconds of the outage, and no unmet requirement in any sample.

## Statuses of a saturated node

In a heal at the full size, iterations took 25 to 65 ms, and nodes changed routes up to 10,000 times. A status followed every third tick *that ran*, and a tick waits for its commit. So a saturated node could be silent for more than the 333 ms after which its peers search for a relay.
Now the first tick that starts 160 ms after a status sends the next one, and does the other periodic work too. That replaces the rule for six skipped ticks. Unlike the other changes, **this one changes the timing.**

In the simulator, with one node's commits delayed for 6 s (`LateTickTest`):

| commit | statuses to a peer: before, after | that peer's probes: before, after |
| --- | --- | --- |
| 45 ms | 22, 32 | 0, 0 |
| 75 ms | 13, 30 | 0, 0 |
| 90 ms | 11, 32 | 18, 0 |
| 110 ms | 9, 26 | 19, 0 |
| 130 ms | 12, 22 | 19, 12 |
| 160 ms | 17, 19 | 19, 18 |

Of 440 `SLOW_NODES` seeds (40,000 and every seventh after it), 25 failed before and 20 of those after, none with a wrong answer or a loss. Of the 20, 17 are avoidable failures of transactions.

A saturated node thus does up to three times the periodic work that it did, though never more often than a healthy one. The change does not help a connection whose handshake times out, of which one heal had 2,700.

## Not adopted

- **Reading a variable-length integer as one word** changed the decoding of a context by less than the noise, in three alternating runs.
- **Retrying a write that lacks a follower only every 100 ms** delays those writes. All retries took 2.5% of the survivors' loops in a heal of 24 processes, which is the share to which `ParkedRequests` limits them.
- **Change lists** are already incremental, except on the tick after a handoff has committed a write. They took 1.5 to 2.5% of the loops of 12 and 24 processes, about half of it for sending and compression.

## How the equivalence was checked

`GapIndexTest`, `NodeSetCodecTest`, `OriginIntervalsTest`, `ListedDotsTest`, `UndecidedGapWritesTest` and `UnsettledWriteTest` compare each index and cache with a scan. 180 seeds, a third of them with old images or lost disks, had the same digest of events before and after the changes of each table.
Up to 98b57afe, so had outages of 132 nodes, one with laggards. About 100,000 random changes of gap tables gave the same tables and lookups in both versions.
