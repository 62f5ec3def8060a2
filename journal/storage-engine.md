# The storage engine

## Problem

Behind the row cache, a node flushes 0.2 to 0.4 rows for each write. The engine must write them cheaply, read cold keys
with one disk access, scan partitions, and hold 7 TB with bounded memory.

## Options

Commit 5fbe720 has all of these behind system properties, including the prototype of value files (`ValueFiles`: direct
appends, pointers in RocksDB, and a collector that moves the live values of the oldest 75% of the bytes in one pass over
the index). It lacks recovery and scans, which would only add to its cost.

The figures are from `StorageBenchmark` with 1 KiB values and Zipf 0.99, on a shared 32-core AMD EPYC virtual machine
with a load average of 50 to 130. The rows of a table ran at the same time. CPU time is flush plus compaction, per write,
as the mean and range of three runs; a run may or may not contain a full compaction. Written bytes include the log's 1.1.
Blocks are 4 KiB and compaction is universal unless stated.

Data fits in the cache (250,000 keys, 512 MiB), buffered reads:

| design | CPU µs per write | written per byte | peak stored per live byte |
| --- | --- | --- | --- |
| memtable puts | 1.56 (1.23-1.72) | 1.51 | 3.0 |
| memtable puts, BlobDB, leveled | 1.35 (1.20-1.44) | 1.38 | 6.5, growing |
| table ingestion | 1.42 (1.06-1.64) | 1.51 | 2.7 |
| table ingestion, BlobDB | 1.46 (1.06-1.71) | 1.47 | 5.2, growing |
| table ingestion, leveled | 1.76 (1.67-1.81) | 1.62 | 2.4 |
| table ingestion, 16 KiB blocks | 1.16 (0.93-1.28) | 1.50 | 2.7 |
| value files | 1.21 (1.19-1.24) | 1.56 | 1.7 |

A second set, all with ingestion and 16 KiB blocks:

| I/O | CPU µs per write |
| --- | --- |
| direct writes, buffered reads | 1.14 (1.14-1.15) |
| buffered writes and reads | 1.11 (0.97-1.22) |
| **direct writes and reads** | **0.76 (0.72-0.78)** |

Data is 4 times the memory (1,000,000 keys, 256 MiB), direct reads, so the page cache holds nothing. There are 1.9 reads
per write, and 18.6% of them miss the row cache:

| design | CPU µs per write | CPU µs per miss | written per byte | peak stored per live byte |
| --- | --- | --- | --- | --- |
| memtable puts, 8 KiB blocks | 2.01 (1.88-2.16) | 82-90 | 2.04 | 1.8 |
| memtable puts, BlobDB, leveled | 4.12 (3.57-4.53) | 84-118 | 2.08 | 2.0 |
| table ingestion | 2.04 (1.87-2.31) | 86-94 | 2.04 | 1.8 |
| table ingestion, 8 KiB blocks | 1.79 (1.63-2.05) | 84-94 | 2.04 | 1.8 |
| table ingestion, 8 KiB blocks, leveled | 3.65 (3.43-4.02) | 81-90 | 3.24 | 1.25 |
| **table ingestion, 16 KiB blocks** | **1.56 (1.44-1.78)** | **84-93** | 2.04 | 1.8 |
| the same, in a second set | 1.74 (1.56-2.05) | 83-115 | 2.04 | 1.8 |
| value files, in the second set | 2.09 (1.05-4.05) | 116-159 | 1.91 | 2.2 |

## Choice

Table ingestion with 16 KiB blocks, universal compaction and direct I/O. Leveled compaction stays as a setting, because
at 7 TB a node the disk space may matter more than 2 µs a write.

## Wrong guesses

- Separating values from keys was expected to win clearly. But the cache has already removed most writes, and collecting
  garbage copies about as much as a full universal compaction. A miss needs two lookups, and at this ratio of memory to
  data the pointers do not stay cached, so that costs far more than flushing saves. Values much larger than 1 KiB were
  not measured, and may well favor separation.
- Skipping the memtable was expected to be the large gain. Sorted input makes the memtable cheap: ingestion saves about
  10%, and the memory. Block size and direct reads each gained more.
- `use_direct_io_for_flush_and_compaction` does not make compaction's reads direct. A profile showed them going through
  the page cache until `use_direct_reads` was set. The price is that spare memory no longer serves misses.

## Smaller attempts

| attempt | effect | kept |
| --- | --- | --- |
| `HyperClockCache` for blocks | 101-104 µs per miss against 99-104 | no |
| at most 4 sorted runs instead of 8 | 94-98 µs per miss against 99-104; writes 3.1 bytes per byte against 2.6 | no |
| no Bloom filter in the last level (20,000,000 keys, 16 MiB block cache) | 178-195 µs per miss against 210-230. An absent key costs a read | yes |
| `MALLOC_ARENA_MAX=2` | 739 MiB resident against 868 | yes |
| reading a cursor one chunk ahead of its consumer | none under this load: 8.1-9.5 s for 1,000,000 rows against 8.0-9.8 | yes; it should overlap the two on an idle host |
| 1 MiB read-ahead for long cursors | 6.2 and 7.0 s against 7.9 and 8.4, for 1 MiB per sorted run and cursor | no |

A prefix filter on the locator lets a scan skip the runs that lack its partition. By itself it saved no CPU time with a
million keys, and about halved the p99 of reads when no scan was cached ([ablations.md](ablations.md)).

## Result

1,000,000 keys, 200 writes a batch, load average 40 to 80, range of three runs:

| | 2 GiB | 256 MiB |
| --- | --- | --- |
| CPU per write: merge, log, flush and compaction | 2.3-3.1 µs | 4.2-5.9 µs |
| lookup on the event loop | 0.54-0.61 µs | 0.51-0.54 µs |
| reader thread per miss | | 103-151 µs |
| disk bytes written per value byte | 1.47-1.50 | 2.04-2.44 |
| resident memory beyond the 1 GiB heap and `memory_bytes` | none: not all of the block cache was used | 216 MiB |
| one cursor over 2,400,000 missed writes (396,000 rows) | 13 s | 11 s |

With 100-byte values, 128 MiB and a 400 MiB heap, resident memory was 886 MiB at 2,000,000 keys and 897 MiB at
20,000,000, before the limit on arenas.

The largest gap to the roofline is the miss. A bare direct read costs 32-35 µs of CPU time here, mostly in the context
switch and the virtio notification, and RocksDB and the handoff add more than that again. Submitting reads in batches
would divide the first part, but RocksDB's Java binding offers no asynchronous read.

## A full disk

On a size-limited tmpfs, the volume was filled during flushes, and separately was too small for a compaction (37
background errors). In both cases writes and compaction resumed once space returned, with no reopening, and every read
was correct. `multiGetAsList` is not used, because it has no way to report the error of one key.

## Later changes

`cold-reads.md` replaces the reads of misses, and with that the choice of 16 KiB blocks. `large-stores.md` replaces the compaction style and adds compression.

## Details: Files

| path under `storage/` | contents |
| --- | --- |
| `lock` | held by the running node |
| `identity`, `identity.copy` | format version, cluster id, node id and their checksum, as text. One version covers all files |
| `log/checkpoint`, `log/checkpoint.copy` | the position at which replay starts, the store's write count, the chained digest of the earlier frames, and the snapshot |
| `log/NNNNNNNNNNNNNNNN.log` | segments. Each is filled with zeros once, and renamed for reuse after a checkpoint |
| `log/erasure.pending` | exists while the segments are being erased after a shard was dropped |
| `store.old/` | the remaining tables of a store that is being rebuilt |
| `store/` | RocksDB, without a write-ahead log of its own |
| `store/manifest.copy` | a copy of RocksDB's manifest |
| `store.losses` | damaged key ranges that the log does not have yet |
| `reserve` | allocated space for starts on a full volume. It holds no data |
| `scratch/` | range files that are being sent or received. Each start empties it |
| `damaged/` | bytes that recovery could not use, for inspection by hand. The node never reads them |
| `*.tmp` | files that are being written. Recovery never reads them |

## Details: Benchmark

`StorageBenchmark` drives one data directory as a node does, checks every read, and prints CPU time by thread, disk
traffic and resident memory. It writes to `java.io.tmpdir`.

```
bin/causalkv --help >/dev/null && bin/mvn -q -pl server/storage -am test-compile
MALLOC_ARENA_MAX=2 "$JAVA_HOME/bin/java" @bin/jvm.options -XX:+UseSerialGC -Xms1g -Xmx1g -XX:+AlwaysPreTouch \
  -XX:+UseTransparentHugePages -DmemoryMiB=256 -cp "server/storage/target/test-classes:$(ls -dt build/lib-* | head -1)/*" \
  io.causalkv.storage.benchmark.StorageBenchmark
```

| property | default | meaning |
| --- | --- | --- |
| `keys`, `valueBytes` | 1000000, 1024 | the data |
| `memoryMiB` | 2048 | `memory_bytes` |
| `theta`, `seed` | 0.99, 1 | the Zipf distribution of reads and writes |
| `writesPerBatch`, `readsPerBatch` | 100, 190 | the operations for each log batch |
| `writesPerRun`, `runs` | 4000000, 3 | the length, after one run of warm-up |
| `prefetchKeys` | 16 | the gets that are prefetched together; 0 for none |
| `outageWrites` | 2400000 | the writes that a final catch-up cursor covers |
