# The main job on cold data

[Runs with a machine for each node](twelve-machines.md) have since tested what this page attributes to the shared disk.

## Problem

The main job had run only on 233 MiB a node. `main-job-cold.yaml` gives each node 100 times its storage memory. Its first run stored 0.82 bytes per byte,
took 2.6 disk reads a miss, and served 33,000 of 48,000 operations a second. Background work grew with the store: catch-up read one row at a time, the change index
ended after 11 hours, one damaged block stopped all disk reads, and nothing verified cold tables.

**Most runs shared a host whose load average was 80 to 165 on 22 cores, and one disk.** Their bytes and counts can be trusted, their CPU times roughly, and
their latencies not at all. Each is a single run.

## Values

Stored bytes per key and value byte in one table, with keys of 36 bytes and row headers. `records` and `bestbuy_seo` are the two sets of
[large-stores.md](large-stores.md#compression). A seek is a random one through RocksDB without a cache, on `records`.

| block, KiB | dictionary, KiB | samples | records | bestbuy_seo | µs a seek |
| --- | --- | --- | --- | --- | --- |
| 16 | none | | 0.352 | 0.319 | 27 |
| 8 | none | | 0.390 | 0.358 | 23 |
| 16 | 64, not trained | | 0.287 | 0.262 | 28 |
| 16 | 64 | 100 times its size | 0.267 | 0.239 | 32 |
| 16 | 64 | 20 times | 0.272 | 0.243 | 32 |
| **8** | **64** | **20 times** | **0.276** | **0.246** | **22** |
| 4 | 64 | 20 times | 0.280 | 0.253 | 18 |
| 8 | 32 | 20 times | 0.289 | 0.254 | 22 |
| 8 | 110 | 20 times | 0.268 | 0.243 | 22 |
| 8, zstd level 1 | 110 | 20 times | 0.307 | 0.272 | 25 |
| 8, zstd level 6 | 110 | 20 times | 0.248 | 0.228 | 26 |

A dictionary adds about 4 µs to a read of the same block, and makes smaller blocks nearly free. Level 6 doubles the time of a write. Each set has 10 MB, and an eighth of it
was the samples, which flatters the dictionary slightly. On 38 MB of film records from the same source it gained less: 0.411 to 0.386.

The generated records gave 0.338 in blocks of 16 KiB, and 0.260 with a dictionary. A first version with longer phrases gave 0.321 and 0.225, which was too easy.

Two traps:

- **Compaction read 21 times the table's size,** because RocksDB reads an unpinned dictionary again for each block. Its Java classes cannot pin one, so the table options are text.
- **The last level was often not compressed.** The newest two levels are exempt, and their size followed `checkpoint_bytes`, which is 14 times a flush on a small node. A store
  that compression had shrunk below that size was expanded again by the next compaction. Levels and tables now follow the size of a flush.

A damaged dictionary costs its table's rows, up to 1 GB, which peers supply. It is 0.03% of a full table.
Release 0.3.0 reads these tables through RocksDB, slowly. By reading, it may stop instead of salvaging a damaged one.

## Reads per miss

| option | |
| --- | --- |
| a fixed quarter of the memory for indexes | takes a fifth from the row cache of every node whose data fit |
| a share that is computed at the start | a node that grows from empty never gets it |
| **the row cache lends memory while the open tables' indexes do not fit** | chosen. The ring shrinks by as much as each append adds, so nothing is evicted at once |

Delta encoding, with a restart point every 16 entries, takes 6 bytes a block, and the last level's index 0.7 MB per GB of rows. The top level of each index moved from the heap into the cache.
Only top levels get a second chance there: if every partition did, a working set of 80% of the cache would rotate through it for ever.

## Steps

`--key-scale 0.5 --storage-memory 16m`:

| | before | + dictionaries, levels, lending | + blocks of 8 KiB, sorted catch-up, wake-up |
| --- | --- | --- | --- |
| stored bytes per byte | 0.82 | 0.30 | 0.29 |
| disk reads per miss | 2.59 | 1.09 | 1.10 |
| operations a second | 32,800 | 47,300 | 48,100 |
| per server CPU second | 7,900 | 8,400 | 8,200 |
| cores of the batch readers, before the outage | 0.63, for 18,000 lookups a second | 1.71, for 25,700 | 1.48, for 26,300 |
| convergence, s | 65 | 61 | 39 |

The changes of one column were not run separately. In the second, decompression was 70% of the readers' time and the kernel 9%, which led to the smaller blocks.
Its slow catch-ups were the shards with the largest rows. The guess was that they had chosen a scan, at one change per 16 keys. The changes of many flushes are now
sorted, so a key and a block are read once, and a scan starts at one change per 4 keys. **The guess was not confirmed:** the same shards were still last, and they also send three times the bytes.
No run had a violation, but all three failed the limit of 30 s for convergence. The third had the highest load average, 165 against 90, so the gain of the smaller blocks is not isolated.

## Each change by itself

`StorageBenchmark` with 1.8 million generated JSON values of 900 bytes, 16 MiB, 300,000 measured writes and a final cursor over 200,000, with one change undone at a time. The host's load average was 60 to 75.
The first row shows the noise; the others are single runs. Stored bytes include level 0 as it happened to be.

| | disk reads a miss | CPU µs a miss | compaction, CPU µs a write | stored per byte | cursor: CPU s; s |
| --- | --- | --- | --- | --- | --- |
| all changes, two runs | 1.17, 1.15 | 36, 41 | 63, 71 | 0.35, 0.43 | 1.4, 1.5; 3.3, 4.4 |
| no dictionaries | 1.17 | **23** | **43** | **0.60** | 0.8; 2.2 |
| levels sized by `checkpoint_bytes` | 1.13 | 27 | **17** | **0.77** | 1.0; 2.5 |
| no lending to the index cache | **4.43** | 54 | 39 | 0.39 | 1.0; 3.2 |
| blocks of 16 KiB | 1.13 | **58** | 46 | 0.33 | 1.6; 3.0 |
| changes not sorted across blocks of the index | 1.17 | 34 | 71 | 0.45 | **1.9; 6.2** |

Dictionaries cost a miss about 15 µs here, not the 4 µs of the table above, and smaller blocks win that back. The wake-up changes only latency, and was not measured.

## Roofline

At 48,000 operations a second, 25,000 gets miss: writes cycle a row cache of 10 MB in a few seconds. That is an artefact of the scale, since a full node flushes 0.1% of its cache at a time.

| extra work | floor | cores |
| --- | --- | --- |
| a miss: 6 µs for the read, 12 µs to decompress 8 KiB | 18 µs × 25,000 | 0.45 |
| compaction: each of 25,000 rows a second is compressed about 6 times, at 9 µs | 54 µs × 25,000 | 1.35 |

The job in memory takes 2.7 to 3.7 cores, so this estimate allows 0.6 to 0.67 of its efficiency. The two jobs have no complete runs under equal conditions. Compaction is the larger part, and buys the disk space, which costs this user ten times as much as the CPUs.

## On an idle host

One machine with 32 cores ran all 12 nodes on one virtual disk, before the changes of the next two sections.

| run | result |
| --- | --- |
| `main-job.yaml` at 48,000 ops/s | 12,900 per CPU second; 99.6% of steady operations inside the budget |
| `main-job-cold.yaml`, 14 million keys and 32 MiB | The replicas agreed 17 s after the heal. Ten sampled steady seconds had 88 to 98% inside the budget and a local p99 of 5 to 23 ms, and one, 10 s after the heal, had 33%. **A time limit of 11 minutes ended the run during its final comparison, so it has no report and no check** |
| `bulk-change-outage.yaml` with 1 GiB a node, so no compression | No violation. The catch-ups ended 14 to 33 s after the heal, and the replicas agreed after 40 s. Hardly a write was inside its budget meanwhile |

Both miss their targets of 99% and 30 s. The disk is the likely cause, but that was not traced: before the heal the last run already moved 750 MB/s, the most that was seen on such a disk.
Not tried: a disk for each node, a larger window for deferred rows, and a run without the wake-up.

## The whole cold job, with its check

One run on an idle host with 32 cores: no violation, no avoidable refusal, convergence in 18 s, 6,040 operations per CPU second, 0.28 bytes stored per byte and 1.09 reads a miss. **91.4% of steady operations were inside the budget.**

| seconds | inside the budget | disk: reads a second; writes; mean time of a read | busy cores |
| --- | --- | --- | --- |
| 0 to 60 | 94 to 97% | 28,000; 18,000; 0.3 to 0.4 ms | 9 |
| 75 to 120, five nodes down | 98% | 26,000; 11,000; 0.3 ms | 7 |
| 120 to 135, the catch-up | 40% | 42,000 to 68,000; 4,000 to 7,000; 2 to 4 ms | 13 to 24 |
| 135 to 180 | 86 to 93% | 29,000 to 40,000; 15,000 to 18,000; 0.4 to 0.6 ms | 11 to 13 |

Before the outage half of the misses were writes, which are a seventh of the operations and need two fsyncs. A local read takes 2 ms at p50 and 3.6 ms at p99 in a second with no delay at the disk, so 1.4 ms of its budget are left for one.
Three nodes at 4,000 ops/s each (`three-regions.yaml`, `--key-scale 0.14 --storage-memory 16m`, 50 s, no fault) had 99.1%, on a disk that other work shared. That points to the disk, whose limit was 35,000 to 59,000 reads a second
in [cold-reads.md](cold-reads.md#roofline). **It is an inference:** the mean time of a read is low, its tail was not traced, and no run had a disk for each node.

No default was changed for the steady state. More batch readers help only once a read takes two polls, when it has missed the budget anyway, and the lowest rate of compaction, 16 MiB/s, is already what such a node needs on average.

## Convergence after a bulk change

`bulk-change-outage.yaml` with 64 MiB a node, on the idle host, converged in **61 s**, with no violation. The five returning nodes need about 6 GB of rows. In the 40 s after the heal the disk read 22 GB and wrote 27 GB,
and a read took 2 to 15 ms, while 8 to 15 of 32 cores were busy after the first 10 s. The logs and flushes of those rows explain 12 GB of the writes; the rest is compaction, which reads as much.

One returning node of five sites, on eight cores and a disk that other work shared, shows each step. All are single runs, and the disk's noise is as large as the differences in time.

| | rows | s from its start to its last row | disk traffic of all nodes until then, GB | convergence, s |
| --- | --- | --- | --- | --- |
| 1 GiB a node, before the changes | 1.3 million | 10.5 | | 15 |
| 64 MiB, before the changes | 1.3 million | 18, of which 4 with no progress | | 21 |
| + level 0 takes 64 files, and fewer seeks | 1.3 million | about 21, with no pause | | 24 |
| 64 MiB, before the changes | 0.73 million | 10.4 | 9.5 | 18 |
| + level 0 takes 64 files; lagging flushes write 2 MiB at a time | 0.73 million | 10.9 | 8.9 | not finished |
| **+ compaction is deferred** | 0.73 million | **8.1** | **5.4** | **13.6** |

- The pause was the limit of 24 files in level 0, which is 530 MB with such small flushes. The higher limit and the larger writes gained nothing measurable by themselves, and the run of 61 s had both. The deferral needs the room.
- The deferral (`CompactionDeferral`) holds compaction at its lowest rate at the receiver and its sources, for at most 30 s, and ends early if level 0 or the disk is nearly full. The compaction follows afterwards, at full speed.
  **The full workload was not run with it.** By extrapolation, two fifths less traffic would still take about 35 s on that disk.
- `getLostRanges` intersected an empty set with 200,000 ranges, which was 12% of the receiver's event loop.
- Wrong guess: that the sources were bound by seeks, which were 47 to 86% of 23 samples of their cursor threads. Most of those were presumably anti-entropy. Skipping all foreign rings of a keyspace at once cut a shard's seeks
  from 12 to 5, left the profile as it was, and was removed.

Not tried: range files for the deferred rows, which would write 0.3 bytes per byte instead of 2 but leave them out of the change index; and the default storage memory, with which most rows would come from the cache.

## Background work

| | options | chosen |
| --- | --- | --- |
| batched reads in a snapshot | give up the snapshot, which backups need; pin the set of tables, which compaction deletes | compare each entry's sequence number with the snapshot's, and leave newer ones to RocksDB |
| gets during a repair | exclude the damaged table, which stops all gets if it is in level 0 | withhold the keys whose loss has not been reported. With 26,400 tables no stall was measured, against 21 s; 316 requests were still refused |
| more than 4,096 flushes in the change index | a second level of metadata | extend the last list, which keeps the format |
| scrub | a saved position | a table's number determines its time of the week |
| dropping a shard | delete its tables after the range deletion, which may take the deletion's own table | before it, unless a snapshot covers them |

Still growing with the store: scans wait for RocksDB's reopening after a repair, a lost metadata block at a start reads all rows, and anti-entropy reads a single partition whole.
