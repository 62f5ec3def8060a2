# The main job on cold data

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

One machine with 32 cores ran all 12 nodes on one virtual disk, with the final code.

| run | result |
| --- | --- |
| `main-job.yaml` at 48,000 ops/s | 12,900 per CPU second; 99.6% of steady operations inside the budget |
| `main-job-cold.yaml`, 14 million keys and 32 MiB | The replicas agreed 17 s after the heal. Ten sampled steady seconds had 88 to 98% inside the budget and a local p99 of 5 to 23 ms, and one, 10 s after the heal, had 33%. **A time limit of 11 minutes ended the run during its final comparison, so it has no report and no check** |
| `bulk-change-outage.yaml` with 1 GiB a node, so no compression | No violation. The catch-ups ended 14 to 33 s after the heal, and the replicas agreed after 40 s. Hardly a write was inside its budget meanwhile |

Both miss their targets of 99% and 30 s. The disk is the likely cause, but that was not traced: before the heal the last run already moved 750 MB/s, the most that was seen on such a disk.
Not tried: a disk for each node, a larger window for deferred rows, and a run without the wake-up.

## Background work

| | options | chosen |
| --- | --- | --- |
| batched reads in a snapshot | give up the snapshot, which backups need; pin the set of tables, which compaction deletes | compare each entry's sequence number with the snapshot's, and leave newer ones to RocksDB |
| gets during a repair | exclude the damaged table, which stops all gets if it is in level 0 | withhold the keys whose loss has not been reported. With 26,400 tables no stall was measured, against 21 s; 316 requests were still refused |
| more than 4,096 flushes in the change index | a second level of metadata | extend the last list, which keeps the format |
| scrub | a saved position | a table's number determines its time of the week |
| dropping a shard | delete its tables after the range deletion, which may take the deletion's own table | before it, unless a snapshot covers them |

Still growing with the store: scans wait for RocksDB's reopening after a repair, a lost metadata block at a start reads all rows, and anti-entropy reads a single partition whole.
