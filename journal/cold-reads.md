# Reads that miss the cache

## Problem

With data at four times the memory, a quarter of the reads need the disk. The reader threads took 71% of the nodes' CPU
time, half of it in RocksDB and half in the kernel. All figures are from 8-core AMD EPYC virtual machines, whose speed
changed by up to a factor of 1.6 between runs.

## Roofline

A C program read random ranges of a file with direct I/O. CPU µs a read, and reads a second:

| bytes | 8 threads with `pread` | native AIO, batches of 8 | batches of 32 |
| --- | --- | --- | --- |
| 1,536 | 15.9; 44,000 | 9.2; 35,000 | 5.3; 59,000 |
| 8,192 | 18.7; 39,000 | 10.2; 32,000 | 6.2; 55,000 |
| 16,384 | 19.4; 36,000 | 11.3; 29,000 | 6.7; 49,000 |

An operation in memory costs 5.4 µs. The best static cache of this size misses 21% of the reads, which are 85% of the
operations. At 6.2 µs a miss, and about 1.5 µs an operation for compaction, that makes 8 µs, or 125,000 operations per
CPU second.

## Tuning RocksDB

`StorageBenchmark` with 1,000,000 keys and 100 MiB. CPU µs a miss in three consecutive runs. Four ran at a time, in the
order of the rows, so only rows of the same group compare.

| setting | µs |
| --- | --- |
| as it was | 54, 56, 57 |
| one shared `ReadOptions`, as in all rows below | 54, 54, 55 |
| `HyperClockCache` | 59, 62, 63 |
| unpartitioned indexes and filters | 54, 123, 111 |
| second group: no other change | 69, 54, 39 |
| 8 KiB blocks | 56, 55, 44 |
| 4 KiB blocks | 59, 55, 43 |
| 4 sorted runs | 55, 55, 45 |
| third group: no other change | 66, 59, 48 |
| interpolation search | 53, 52, 51 |
| level 0 pinned | 57, 48, 46 |
| indexes and filters outside the cache, and no data blocks in it; memory grows with the keys | 44, 42, 38 |

Nothing came near the roofline. The JNI library is built without io_uring, so `multiGet` would block for each key too; it
was not measured.

## A reader of RocksDB's tables

`storage/table` searches the filters, indexes and data blocks itself, and submits the reads of 64 keys together. Replacing
RocksDB was rejected: compaction, scans, snapshots and recovery would all have been new. The reader handles one variant
of the format and only values and deletions, verifies every block's checksum, and leaves all else to RocksDB, so a change
in the format makes reads slow and not wrong. `BatchReaderTest` compares it with RocksDB. In the comparison, 14 of
1.9 million misses at one node were left to RocksDB.

| `StorageBenchmark`, alternately, alone on the machine | CPU µs a miss |
| --- | --- |
| through RocksDB | 43, 52, 48; 49, 46, 49; 47, 50, 49 |
| **in batches** | **14, 13, 11; 15, 15, 15; 14, 14, 14** |

The first version used CRC32C, because Java has it. RocksDB's JNI library computes it in software, and compaction rose
from 1.5 to 4 ms of CPU time per MB. The reader now calls the library's own XXH3 and filter hash.

## Fewer misses

The real row cache without a disk: 1,050,000 keys, 67 MiB, Zipf 0.99, 1.9 reads a write.

| policy | misses |
| --- | --- |
| second chance, as it was | 29.6% |
| up to 3 uses | 28.9% |
| up to 7 uses, writes included | 28.0% |
| admission at the second miss | 28.2% |
| **both of the last two** | **26.5%** |
| both, with a filter of 1/4 or 4 times the size, or a head start for new rows | 26.4 to 26.6% |
| the most popular keys, fixed | 21.4% |

Written rows must enter the cache whatever their popularity, which probably explains the rest.

## In the comparison

One node a site with 1 GiB, 4.2 million keys, leveled compaction, 150 s. Each cell is one run. A column is one machine,
and the runs of a row did not all start together.

| | machine 1: per CPU second; ops/s; disk bytes per byte | machine 2 | machine 3 |
| --- | --- | --- | --- |
| batched reads with CRC32C; 20,000 sessions, 240 s | 52,000; 145,000; 16.1 | | |
| XXH3, 16 KiB blocks | 60,000; 140,000; 16.6 | 36,000; 88,000; 21.0 | |
| 8 KiB blocks | 46,000; 119,000; 21.6 | 64,000; 163,000; 16.4 | |
| **8 KiB, base level 8 times as large** | **67,000; 167,000; 10.3** | | |
| the same with a level multiplier of 5 | | 48,000; 128,000; 11.8 | 67,000; 165,000; 11.0 |

The two block sizes ran at the same time, and then changed machines. Both runs of the second pair were slower, and had
1,300 and 1,900 failed operations. The one whose logs were read had filled its disk during the compaction after the load.
8 KiB was faster in each pair, by 16 and 35% in throughput, but the noise is as large, so this choice is weakly supported.
It doubles the index.

With 8 KiB blocks and the old base level, the event loop took 42% of the CPU time, the reader 25% and compaction 22%. The
disk, which all three nodes share, limits the throughput. Universal compaction filled the machines' 24 GB and was not
measured. It then repeated the failed compaction without end, and the cluster served about 1,000 operations a second.

Ten-minute runs of c8acfe8 on three machines gave 53,000 to 94,000 operations per CPU second, 14 to 21 times Cassandra's.
Those of da3a580 are in [the documentation](earlier-performance.md#data-larger-than-memory), and do not differ measurably.

## Outgrowing universal compaction

| option | why not |
| --- | --- |
| leveled by default | doubles the CPU time of compaction on every disk, also on one that is nearly empty |
| a space limit in `SstFileManager` | cancels the compaction that does not fit, but picks no smaller one, so level 0 grows |
| incremental universal compaction | divides only the compactions for size amplification, and not those for the size ratio |
| **restart with leveled compaction when a second copy does not fit** | chosen, although RocksDB must be reopened for it |

The first three were rejected from knowledge of RocksDB, without a run. The test of the last had three nodes on one
volume of 7.8 GB, 1.2 million keys of 1 KiB, and 15,000 uniform writes and as many reads a second for 90 s. One run each:

| | free at the end, MiB | refusals |
| --- | --- | --- |
| universal throughout | 370, which is below `min_free_disk_bytes`, so writes were refused | 46,392 |
| with the restart | 1,516, and no refusal in the last 24 s | 72,233 |

The endless repetition did not occur in this short run. The switch is not free: two nodes restarted in the same second,
and the first leveled compactions of the three still filled the shared volume for a moment. A node judges the free
space as if it alone used the volume.

## Paced compaction

The closed loop of the comparison, with 1 GiB a site and three nodes on a disk with 24 GB free. The paced version is
9b0080b, and the unpaced one 982c356. Each machine ran both, in opposite orders. No completed run had a violation.

| ops/s | machine 1 | machine 2 |
| --- | --- | --- |
| leveled, 4.2 million keys, 240 s: unpaced | 179,000 * | 103,000 |
| paced | 62,000, and 37,136 failed operations | 69,000 * |
| universal, 2.1 million keys, 150 s: unpaced | 207,000 | 121,000 |
| paced | 208,000 | 113,000 |

\* Stopped after about 120 s.

On machine 1, level 0 grew during the load until one compaction had to merge the whole store. It ran out of space after
25 s and was repeated for the rest of the run, and writes stalled each time. 9b0080b without the limiter ran at 107,000
and 149,000 ops/s on two other machines, with no failure, so only universal compaction is paced. That took up to 2 GB
more disk space at its peak. The disk is marginal without pacing too: the load left as little as 0.6 GB free.

## Details: Reads that miss the cache

Two threads search RocksDB's table files themselves, and each submits the reads of up to 64 keys at once through Linux's native
AIO. A finished batch wakes the event loop. That takes under a third of the CPU time of a read through RocksDB. The others go through RocksDB on the
`reader_count` threads, and are counted in `causalkv_storage_unbatched_reads_total`:

| case | until |
| --- | --- |
| the key's block exceeds 48 KiB, as with a value of that size | always |
| one table has several merge operands of the key, because a cursor was open during its compaction | the table is compacted |
| the table holds a range deletion, or was written by release 0.1.0 | the table is compacted |
| a read fails or a checksum is wrong | RocksDB reports the error |
| the platform is not x86-64 or AArch64, or `fs.aio-max-nr` is exhausted | always. AArch64 is untested |

A waiting read holds only its key. Reads are refused with `OVERLOADED` while 128 or more wait, and the oldest has waited
for half a second.
