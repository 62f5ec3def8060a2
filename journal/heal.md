# The overload after a heal

*Problem.* At high rates, the seconds after the main job's heal were worse than its outage: nothing inside the budget, and hundreds of thousands of avoidable refusals.

## Test setups

| name | setup | what it reproduces |
| --- | --- | --- |
| full | the main job at 400,000 ops/s on 32 cores, with half of its keys and an outage of 25 s | |
| five sites | two of five nodes fail, at 160,000 ops/s on 10 cores | the load and the keys of each node of the full job |
| starved | 12 nodes and the generator on 10 cores, at 100,000 to 125,000 ops/s | a shortage of CPU time: the compilers need 55 CPU seconds at any rate |

The last two ran on a busy host, and most of them on tmpfs. No run had a violation.

## Causes

1. **The client gave up early.** The overload lasts about 4 s, and an operation has 5 s. But the queues shrank as for a lasting overload, to 100 ms within two seconds.
2. **A reboot changes the path of every request at every node.** Each returning stream opens a gap, which outdates the stamps of all sessions. Checking a stamp built trees and streams for
   each open range. Stamps with two fields, and the administrative commands of the convergence probe, brought new classes of lists and buffers to the codecs, which were deoptimized. Both began 3 s after the heal.
   A request then cost the survivors and the generator about three times as much. A pause opens no gap.
3. **The compilers of the returning nodes slow everything else on the host.** Each needs 8 CPU seconds in the optimizing compiler and 1.7 in the first. On 32 virtual cores the busiest survivor, which
   is near saturation during the outage, misses most budgets from the first second, before any node listens. Shared physical cores are the probable cause.
4. **Catch-up** takes a fifth of a survivor's loop in the worst two seconds: 10% to read cached rows, and 7% to list the changed partitions.

## Changes

| change | own gain |
| --- | --- |
| cheap checks of outdated stamps, one class of buffer in the codecs, and a training run with a reboot | avoidable refusals, five sites: 179,611 before; 0, 3,937 and 42,950 after. **Full: none** (314,000 to 459,000, against 212,000 to 461,000 for 0.3.0) |
| operations wait until their timeout for 10 s after any node's return | starved, 100,000 ops/s: 18,696 to 2,319 |
| that also holds for a queue that has begun to overflow, for 5 s | starved, 125,000 ops/s: 1,216 |
| operations past half of their timeout bypass the queue | the same: 2 |
| `ChangeListBuilder` computes each dot once, in a hash table | none: the scan still took 5% of a survivor's loop |
| and merges two sorted lists instead | not measured alone |
| keys are prefetched from the connection's own buffer; short integers are decoded without a loop | 1% of the loop, within the noise. The full runs precede it |

The rows with waiting have one run each. With all changes, three full runs had no avoidable refusal, against 64,000 to 169,000 for 0.3.0.
Waiting does not shorten the overload: it turns refusals into latency. The worst second's p99 was 2.9 to 3.6 s against 1.4 to 3.0 s, and the backlog takes about a second longer to drain.

The wait is tied to a return because a lasting overload needs short queues ([client-overload.md](client-overload.md)). In a large cluster some node has usually just returned, so a queue that has
overflowed for 5 s ends it.

The work of a tick in `ChangeRecorder` was still proportional to the undecided writes, since each part of a list replaced them all. From feature level 5 a part continues the previous one, and `StreamScanner` visits
a write only when it arrives and when it is decided. A stream is scanned again only if a transfer or a dependency marker has changed it out of order. Its own gain was not measured.

## Without effect

| attempt | result |
| --- | --- |
| all nodes in the generator's session, so that the kernel's autogroups do not cancel the compilers' nice value; optimizing compilers at `SCHED_IDLE`; six compiler threads | five sites: 17,674 and 4,782 refusals, against 3,937 and 42,950. The loops were as late |
| a scheduler slice of 0.3 ms for the loops | five sites: 2,605 and 10,450 |
| `-XX:+AOTCompileEagerly` with six threads | starved: 89,110 against 75,380. The first compiler's work grows by two thirds |
| only the first compiler | starved: 12,024 against 102,988, but the loops take nearly twice the CPU time for ever |
| no loop optimizations | 14% less time in the optimizing compiler, and 1% more in the loop |
| and much smaller inlining limits | 37% less, and 9% more in the loop |
| the JVM's default inlining limits | 50% more, and no gain in the loop |
| Netty's buffers without the check for use after release | under 1% of the loop |
| 16 times the calls before a trained method is optimized (`Tier2InvokeNotifyFreqLog=15`) | at 48,000 ops/s a returning node's optimizing compiler took 2.0 s instead of 4.3 in its first 8 s, but the other nodes took 11% more in a minute |

The compiler options were compared on different nodes of one cluster, which repeats to about 2%.

Pacing the catch-up by the loop's idle time was not built. The row cache is already read in one short step for each iteration, and until the rows have arrived, remote reads miss their budget
and load the survivors.

## A mere pause

Five sites had no avoidable refusal after a pause of 22 s, and was back at 99% in the fourth second (one run, with the first change).

## Scheduler slices

At 48,000 ops/s, 0.4% of a steady second's operations missed the budget. The guess was that the loop has long iterations. A watchdog sampled each one that took over 1.8 ms of CPU time, and found one
in 11 s of the outage, and 21 in 25 healthy seconds, mostly for the convergence probe. A young collection takes 13 to 27 ms every 40 s, which explains a tenth of the misses. The rest follow the
generator's own delays, so the threads were waiting for a CPU, although about 27 of 32 were idle.

`TimeSlice` gives the nodes' loops, their log threads and the generator's loops a slice of 0.3 ms. These runs alternated on an idle 32-core machine, with a script setting the slices. Each had 42 s, half of the keys,
an outage of 15 s and a new seed. None had a violation or an avoidable refusal.

| slice | steady seconds inside the budget, % | whole run, % | generator's delay at p99.9, ms | operations per CPU second |
| --- | --- | --- | --- | --- |
| the kernel's default | 99.21, 99.60, 99.62 | 96.4, 96.9, 96.7 | 3.9, 4.0, 3.9 | 9,392, 9,429, 9,026 |
| **0.3 ms** | 99.81, 99.73, 99.73 | 97.4, 97.1, 97.2 | 2.8, 3.1, 2.9 | 9,788, 9,250, 9,773 |

The gain was not divided between the nodes and the generator. The generator's part only removes an error of the measurement: an application's client threads keep their slice.
Earlier attempts with slices looked at the heal and at mean waits, and found nothing. The mean wait of the loops is unchanged here too; only its tail is shorter.

With the slices, the misses at 48,000 ops/s are these:

| period | misses | cause |
| --- | --- | --- |
| a steady second | about 115 | waits for a CPU, and collections |
| the fault, 3 s | 7,000 | the silence before a client leaves a node or a site |
| the heal, 4 s | 44,000 | the returning nodes count as live. They log their first line after 0.6 s, listen after 1.3 s, begin to catch up after 1.8 to 2.4 s, and have all rows after 3.1 s |

## Replay

A restart read, decoded and applied the log on one thread. `RecordPipe` moves the first two to another. With about 170 MB of log, on 8 cores, a node listened after 1.44, 1.48, 1.42 and 1.46 s before,
and after 1.19, 1.21, 1.13 and 1.23 s with it. What remains has a flat profile. The gain in the main job was not measured alone.

## Not built

| idea | expected gain, by reasoning |
| --- | --- |
| answer a new incarnation's status at once, and start deferred rows with a full window | 0.3 s of each heal, or 0.04 points of the full job |
| give a returning node only the requests that it answers within the budget | The others miss it at a farther replica, so it cannot make 90% of the sixth second fit at 400,000 ops/s unless the node is fast by then |
| walk the row cache once for all shards' catch-ups | Each walks all of it, which took 14% of a source's loop for 10 s at 60,000 ops/s a node |

## Details: Recovery

One **transfer** serves for relay and catch-up (`CatchUp`, `OutgoingCatchUp`). A replica
that is not getting a stream sends its watermarks to the peer that is furthest ahead. It receives the unsettled entries
above them, the newest row of each key whose entry has settled since, the sender's frontier, and last the sender's
watermarks. Live appends wait in a bounded backlog meanwhile. A transfer resumes after a broken connection, and starts
again, for that shard, after a restart.

| Flow control | Rule |
| --- | --- |
| window | Starts at 3 chunks and grows to `transfer_window_chunks`, or to fewer with large values. It is at least three times what the shard writes in a round trip, so a transfer outpaces the writes |
| memory of the source | Unconfirmed chunks, and 4 MiB for each read in flight, share half of `max_unsettled_bytes`, and at least 16 MiB. One peer may use a quarter, from 8 to 24 MiB, and can always have one chunk (`TransferBudget`). While transfers wait, one whose peer is silent for 5 s ends |
| memory of the receiver | While chunks of `max_unsettled_bytes` await its log or its store, it drops further ones, and requests them later |
| loss | A receiver that gets no chunk repeats its acknowledgment, and the source answers with a small chunk. The window is sent again only if that reveals a gap |
| stall | A transfer is abandoned after 1.5 to 5 s in which no byte of a chunk has arrived |

While an origin is capped or fenced, each stream records the keys of up to 4,096 settled writes, and fewer if they are long
(`SettledKeys`), and a transfer reads those by key. A shard that had one survivor, and so took no writes, therefore becomes writable without a scan.

| Disk | What the node does |
| --- | --- |
| intact | Replays its log and catches up. Its undecided writes commit inside a [gap](../docs/frontier.md#gaps), except imported items that a fence has passed. |
| old, by its [batch counter](../docs/protocol.md#remounted-volumes) | Treats the disk as empty. |
| old, with an equally old counter, after a reboot | At start it changes nothing until all peers, or a quorum of failure groups, have reported. A peer that has more of the node's stream than the node proves a rollback (`DiskVerifier`), and the disk is then treated as empty. A gap covers what the other peers may hold. |
| empty | Copies each shard from a peer, after which it acknowledges and serves. It coordinates writes again only after it has collected its old stream from every other replica (`StreamRecovery`). |
| lost for good | The first active member collects and seals the stream in the same way, which lifts the cap. |

Collecting commits whatever is undecided. Requirements that only the origin had are lost, so the stream continues only
after every replica has passed, in the other streams, every position that the origin can have used.

**Tombstones** are purged below the purge horizon: the position up to which every replica, live or not, has durably
settled everything, minus the maximum version age (30 s). A replica whose watermarks are below a peer's horizon
lacks every range, as a new one does.

**Imports** write versions of any age under a **purge hold**, which spreads with the peers' statuses and keeps each horizon
below those versions until the import has ended and its writes have settled everywhere (`HoldTable`). Replicas purge only up to
the lowest of their horizons, and below every hold that one of them reports, since a repair can raise a horizon past a hold. An origin admits such a write if it and a replica in another failure group both have the hold and
a horizon below the version (`PurgeHolds`).

**Backups** scan each shard at any replica, and then cut all shards at one position (`BackupRun`). Each export reports what its rows depend on, and each cut how far it has
every stream; the backup is complete when the first is inside the second (`CutCheck`). The next continues from a `SettledCursor`, below which a `BackupHold` keeps the horizons.

**Anti-entropy** compares digests of about 1 MiB of rows that all replicas have settled every 2 to 16 s, repairs differences and counts
them (`AntiEntropy`). The protocol does not rely on it.

## Remaining bottlenecks

The final comparison ran the code of 8288ca15, before its rebase, against 0.3.0. The steady shares of 0.3.0 are means of its seconds, without the required refusals, since its report has no such field.

| missed target | bottleneck |
| --- | --- |
| 400,000 ops/s, steady seconds: 94.2%, and 16.5% in the worst | The heal's backlog lasts until its seventh second, and the nodes take 16 cores in its first ten. In the outage the nearest survivor of three sites serves over 100,000 ops/s on one loop |
| 48,000 ops/s, one run of three | Its virtual CPUs waited 103 s for the host. In the others the four seconds after the heal are two thirds of the misses: the budget counts a node as live from its heal |
| efficiency: 1.00 times that of 0.3.0 by the medians at 48,000 ops/s, and 1.01 in one pair at 400,000 | At 48,000 ops/s the loops take about 60% of the CPU time, with a flat profile of which a third is sockets and sleeping. The log's threads and the compilers take most of the rest |

The [compiler options](jit-compilation.md#branch-profiles-once-the-training-has-an-outage), which saved 4 to 10% side by side on a loaded Intel host, do not show in this comparison on a quiet AMD one. Either they gain nothing
there, or other changes cost as much; that was not separated. From ten seconds after the heal the nodes took 3.8 to 3.9 cores, against 3.1 to 3.7 for 0.3.0, and 2.7 to 3.5 before the outage. That is where to look next.
