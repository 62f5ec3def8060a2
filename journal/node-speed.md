# Speed of a node

`event-loop.md`, `row-cache.md`, `storage-log.md` and `storage-engine.md` have the attempts in those parts. This entry has
the roofline, the protocol's hot path and the JVM.

## Roofline

For `peer-comparison.yaml`: 85% reads, 1 KiB values, three replicas. The parts are estimates from earlier measurements
on this class of machine: a batched request with a 1 KiB reply costs 0.6 µs, and a cache miss 0.3 µs with huge pages.

| | Parts | µs |
| --- | --- | --- |
| read | request 0.6, and a miss each in the index and the record | 1.2 |
| write | request 0.6, two messages sent and received 1.2, and at each of three replicas a log write 0.5 and two misses 0.6 | 5.1 |
| mix | 0.85 × 1.2 + 0.15 × 5.1 | 1.8 |

That is 560,000 operations per CPU second, with no flush, compaction or garbage collection. A RocksDB get (4.9 µs) or
three puts (33 µs) on the request path would alone limit a node to about 100,000. So the design began with a write-back
row cache, one thread per node, and one log batch for all shards.

## Page faults, not the protocol

The first runs gave 107,000 to 118,000, with a p99 of over 500 ms. The wrong guess was the closed loop's queueing. The
generator's rate in fact alternated between 550,000 and 55,000 ops/s for seconds at a time, and its profile was kernel
time under allocation sites. The guest returns free pages to the host, so the first touch of a page is very slow, and
a growing heap touches new pages all the time. Single runs, each on its own 8-core machine:

| Change, cumulative | ops/s | Per CPU second |
| --- | --- | --- |
| none | 209,000 | 118,000 |
| huge pages in nodes | 196,000 | 111,000 |
| pre-touched heaps in nodes and generator | 553,000 to 567,000 | 156,000 to 166,000 |
| compact object headers | 529,000 | 149,000 |
| 256 MB young generation | 622,000 | 185,000 |

The machines differ by more than most of these steps, so only pre-touching is an established gain; huge pages and compact
headers are [within the noise](ablations.md) side by side too. Pre-touching adds 1 to 3.6 s
to a start with a 1.5 GB heap. The small young generation was not adopted: with WAN delays the unsettled versions live
for half a second, and would be copied in every collection.

## The gate and settling

A profile put about 10% of CPU time in pointer chasing through the versions of hot keys. Three changes went in together
(31871ae): the gate decides from fields of one object; a version above the
settle frontier needs no store lookup; and a version whose successor is already visible to all is dropped unstored.
[Measured alone](ablations.md), the second saves 2.5% of the event loop's time, and the others are within the noise.

## A million operations a second

`marketplace.yaml`, 12 nodes and the generator on 32 cores, three alternating runs of 15 s for each pair. The rate was
sustained in all but one run. The share inside the budget was not 99% in any.

| Collector | Group commit / poll | Inside the budget | Per CPU second |
| --- | --- | --- | --- |
| ZGC | 2 ms / 1 ms | 81, 85, 88% | 90,000 to 97,000 |
| generational Shenandoah | 2 ms / 1 ms | 67, 78, 82% | 79,000 to 84,000 |
| ZGC | 1 ms / 0.5 ms | 72, 90, 92% | 86,000 to 88,000 |
| serial | 1 ms / 0.5 ms | 0, 20, 84% | 46,000 to 107,000 |

The second pair ran on a contended host: its three worst runs waited 625 to 1,480 s for physical CPUs, against 4 s in
the best. The variants differ from main only in the collector option and in the two defaults of `ServerLimits`.

- The first seconds of every run in the first pair were the worst. The benchmark began to poll node status two seconds
  before time 0, which presumably made each node load classes and recompile. It now polls during the warm-up too, and the
  dip was gone in the quiet runs of the second pair.
- All nodes checkpointed in the same second, on one disk. Checkpoints are now staggered.
- Shorter intervals were meant to help writes, which wait for three log batches in a row. They did not: 17 to 69% of
  writes still missed. Twelve logs write about 550 MB/s to one virtual disk, and more batches make each slower.
- Serial young collections took 31 to 107 ms every 5 s on a busy host, which is about 1% of the time by itself. At
  400,000 ops/s the serial collector stays inside the budget, and it needs the least CPU, so it remains the default.

## The latency of writes

Twelve writers of 64 KiB every 2 ms, which is the logs' load at a million operations a second, take 0.8 ms at p50 and
2.7 ms at p99 on the otherwise idle disk. With 1 MiB writes the disk ends at 840 MB/s, and each takes 14 ms. The logs
were not the problem, then, but what shared the disk with them: at 500,000 ops/s the logs wrote 150 to 200 MB/s, flushes
about 100, and the zeros of new segments up to 87, the last two in bursts at full speed.

| change | measurement | result |
| --- | --- | --- |
| background writes paced at twice the log's rate, in 256 KiB pieces (`WritePacer`) | 1,000,000 ops/s offered, three alternating runs | 617,000 to 811,000 ops/s before, 840,000 to 1,005,000 after. **Not evidence:** the host stole 11 to 17 of 32 cores from the first set and 9 to 10 from the second. With three nodes on a disk it is [within the noise](ablations.md) |
| the loop wakes when a batch is durable, without polling the sockets | 200,000 ops/s on an idle host, one run each | write p50 from 53.5 to 52.2 ms, WAN included, for 6% more CPU time. The share inside the budget did not improve (99.1 and 98.8%), because disk stalls decide it at this rate. [Longer runs](ablations.md) give 1 to 2 ms for 3% |
| settling in steps of 128 writes or more, not 1,024; sort keys in an array of their own; prefetching the table | [each alone](ablations.md) | small steps cost about 1% of the loop's time, the array saves 2% for a hot key, and the prefetch saves nothing. The search was 3.1% of the loop's profile, and a step of 1,024 takes about 2 ms of a local read's 5 |
| the generator draws 16 sessions at a time | [alone](ablations.md) | 10 to 11% more generator CPU time without it. The misses were 16% of its profile |
| parallel collector with 4 threads | 200,000 ops/s, one run each | pauses of 11 to 19 ms against 23 to 50. Not the default, since its threads need idle cores |
| ZGC | 300,000 ops/s, side by side in one cluster | the loop needs about 25% more user time. Its heap is shared memory, for which this kernel has no huge pages |

The first rule for the size of a settling step was a regression. It was 1/128 of the table, which at saturation settles
as fast as writes arrive only once the table has grown. Against `baseline`, in four alternating runs, garbage collection
took 2.7 to 3.7 s instead of about 1, and the median fell from 212,000 to 194,000 operations per CPU second. A step is now
three times the writes that arrived since the last. In three more alternating runs collection took 0.5 to 0.7 s, and the
medians were 218,000 for `baseline` and 208,000, with overlapping ranges. None of these changes is a measurable gain in
efficiency.

The layout of the processes mattered more than any of them. At 1,000,000 ops/s, in single runs while other jobs came and went:

| nodes / generator | collector | inside the budget |
| --- | --- | --- |
| all cores, shared with builds | serial | 10 to 64% |
| 20 cores / 12 shared with builds | parallel | 95.0% |
| 15 / 15 | parallel | 97.5% |
| 18 / 12 | parallel | 83 to 98.9% in six runs |

Two ways to remove one of the three log batches were designed and rejected:

- **Reply before the decision is durable.** A restarted origin could then never abort its undecided writes. If its
  followers are down, it must either stop its stream, or commit writes that have one copy. After a power loss at all sites
  from which two groups do not return, the first would cap every survivor.
- **Send an entry during the origin's own fsync.** A follower may then hold entries that the origin has forgotten. They
  must be aborted by range, also when a transfer relays them, and an older follower would commit them.

About 4.3 cores of the twelve loops do not depend on the rate: they took 4.9 at 200,000 ops/s and 8.7 at 1,000,000. A third
of that is system calls, one for each connection in each millisecond. The rest is presumably the cost of running the
per-shard code with cold caches after each sleep.

## The last percent at a million operations a second

At this point 92 to 96% of operations were inside the budget. Three alternating runs showed that the rule for settling steps
was not the cause: 91.9 to 94.5% at c8acfe8, and 93.5 to 95.8% with the present rule. The profile of the loop is flat. Its
largest parts are socket writes with 23% and the application and settling of writes with 20%, and no copy or lookup has 5%.
The first plan was to remove a tenth of it piece by piece. Two other things mattered more.

**The scheduler.** `/proc/PID/task/TID/schedstat` showed each loop waiting for a CPU 9 to 11% of the time, although a third
of its 16 CPUs were idle. Presumably Linux stops searching for an idle CPU once their shared cache is busy, and queues a
woken thread behind a running one. A mask for each process does not help, since it also holds the log's thread and the compilers.

**Compaction.** In every run the misses of writes began at about the same second, when each node had its eighth table and
compacted at the full speed of the shared disk. Runs with a shorter warm-up had ended before that.

"Side by side" means four nodes for each variant in one cluster, with sites of equal load. The runs at 900,000 ops/s are
single, on a host that was about a quarter slower than that of the published figures.

| change | measurement | result |
| --- | --- | --- |
| **a CPU for each loop** (`event_loop_cpu`) | side by side at 750,000 ops/s | 11% less CPU time in the loop |
| | 900,000 ops/s, against a mask for each process of one own CPU and four shared ones | waiting from 11% of the time to 0; inside the budget from 77.0 to 96.8% |
| **the generator polls** (`--first-generator-cpu`) | 900,000 ops/s, with pinned loops | the loops took 7.5 cores against 8.2; inside the budget from 88.5 to 96.8%. Waking a thread had been 5% of a loop's profile |
| **and its threads are pinned** | 550,000 ops/s, the 10 s before an outage, one run each | from 88.7-97.1% to 97.8-99.7%. With twelve threads on twelve CPUs, its collector had preempted them |
| **paced compaction** (`CompactionPacer`) | 1,000,000 ops/s, three alternating runs | from 86.1, 56.9 and 88.4% to 99.1, 93.9 and 98.3% |
| the same with leveled compaction | `larger-than-memory.yaml` on a nearly full disk, two runs | **a loss:** the backlog made a compaction run out of space again and again, and throughput fell from 103,000-190,000 to 61,000 ops/s. Leveled compaction is not paced |
| reads to a distant node share a socket write every 3 ms (0c6f202) | 600,000 ops/s, three alternating runs | the loops took 6.10 to 6.34 cores, against 6.02 to 6.50. Removed: it delays reads, and writes flush those connections anyway |
| a time slice of 0.3 ms for the log's thread (`sched_setattr`) | side by side, three runs | halves that thread's wait, which was 0.03 to 0.07 of its time. Not adopted: that is about 0.1 ms a batch |
| the same for the loop | side by side, one run | no change |
| Netty's pooled allocator, without checks of reference counts | side by side, one run | within the noise |
| the JVM's own inlining limits; the same with branch profiles | side by side, one run each | 3% less CPU time or no change, for up to twice the compiler time |
| a young generation of 200 MB; deeper prefetching in allocation | side by side, one run | no change |
| the parallel collector in the generator | 750,000 and 1,000,000 ops/s, one run each | about a fifth less CPU time, but pauses of 22 to 33 ms every 5.5 s |
| four CPUs for all other threads of twelve nodes | 1,000,000 ops/s, one run | a collapse: the compilers starved the logs' threads, and nodes left the frontier. Six are enough |
| `--storage-memory 2g`, for half as many flushes | 1,000,000 ops/s, six runs of 9b0080b with 90 s of warm-up | **a loss:** 27.8, 46.2, 27.3, 96.1, 99.2 and 57.9%. Four runs were overloaded at time 0, and recovered within 13 to 23 s. Presumably the zeros of twice as many new segments filled the disk's bandwidth |

The remaining misses are writes, and their share differs twentyfold between identical runs. The next step would be fewer bytes
on the disk: no zeros for new segments, or the log as the store of values.

Replying from the row cache's memory without a copy was not built. It would save about 3% of the loop, and a `Row` would no
longer be immutable.
