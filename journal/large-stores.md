# Large stores

## Problem

Universal compaction needs space for a second copy of the store, so a node restarted to change the style. Above 2,048 tables the batch
reader turned itself off. Nothing was compressed.

## Compression

Value bytes per stored byte, with zstd called directly on shuffled records and 56 bytes of key and header each. The first two columns are
`ecommerce/records.json` and `ecommerce/bestbuy_seo.json` of github.com/algolia/datasets: 10,000 records each, of 973 and 726 bytes.

| level 3 | records | bestbuy_seo | µs to compress 1 KB of records | µs to decompress |
| --- | --- | --- | --- | --- |
| each value, no dictionary | 1.53 | 1.35 | 14.9 | 5 |
| 8 KiB blocks | 2.66 | 2.93 | 6.7 | 17 |
| **16 KiB blocks** | **2.91** | **3.30** | 5.9 | 25 |
| 24 KiB blocks | 3.05 | 3.47 | 5.8 | 38 |

Compacted tables with 16 KiB blocks gave 2.92 and 3.27. Dictionaries were not tried: a table's would be one block whose loss costs all its rows.

The first version compressed every compaction. In three alternating runs of `StorageBenchmark` with 1 GB of random values, compaction took
5.1 to 6.4 µs a write instead of 1.9 to 2.4, a miss 26 to 33 µs instead of 22 to 28, and 2.2 bytes were written per byte instead of 2.1.
That includes the change of style and block size, which were not measured alone. zstd takes 3.5 µs for 1 KB of such blocks. So the newest
two levels, and with them a small store, stay uncompressed. **A large store of incompressible values still pays that time.**

## Compaction

Leveled, with a ratio of 6. Pacing it by the store's size had failed ([cold reads](cold-reads.md#paced-compaction)), so the rate now follows
the backlog and the free space, and doubles from the first excess file in level 0. That comparison was not repeated.

The main job at 48,000 ops/s, before and after, in opposite orders on two 8-core machines, which are too small for its latency budget:

| | operations per CPU second | MiB written in the whole run | servable operations inside the budget |
| --- | --- | --- | --- |
| machine 1 | 13,096 and 14,833 | 24,896 and 24,215 | 84.9 and 90.2% |
| machine 2 | 13,196 and 13,075 | 24,753 and 24,661 | 82.9 and 80.7% |

A thread that compacted dropped ranges was built and removed. Leveled compaction already weighs a range deletion by the bytes that it covers.

## Many tables

The reader opens a table at its first use, and closes the least recently used. The thread that changed the tables lists them, not a get.

Wrong guess: that this was enough. On 24,083 small tables, gets took 920 to 1,000 µs of CPU time against about 500 before. The rows were merge
operands, as after a rebuild, so the reader searched for them and then left 75% to RocksDB. It now combines operands itself. On 3,031 tables, on
a busy host, a get then took 112 to 141 µs and read 22 KB, against 354 to 401 µs before. Both runs could keep only 2,500 tables open.

The 24,083 tables opened in 3.5 s, and listing them takes 0.17 s, once for each flush.

## Not done

A node with 40 GB under the main job's mix, a disk that is 75% full, gets on 30,000 open tables, reads that the event loop submits, and
compressible values in workloads. The batched reads of a purge were not timed.

## Details: Large stores

Three nodes with one shard and rows of 920 bytes of JSON, on an overloaded host. Each figure is from one run. Sizes are those of keys and values.
[Performance](../docs/performance.md#convergence-and-cold-data) has the main job on cold data, and [backups](../docs/performance.md#backups).

| | 0.28 GB, 16 MiB of memory | 2.8 GB, 96 MiB | grows with |
| --- | --- | --- | --- |
| import: MB/s; a node's CPU s/GB; bytes written per byte | 9; 78; 6.0 | 19; 44; 5.8 | the input |
| 4,000 ops/s a node: CPU µs an operation; disk reads a miss; bytes written per byte | 84; 1.08; 5.1 | 70; 1.13; 3.0 | the number of levels |
| restart, s | 1.7 | 1.4 | tables: 3 s with 26,500 |
| catch-up of 90,000 writes with the restart: s; MB sent | 6.2; 22 | 4.3; 25 | the change |
| catch-up of 24,000 writes with `change_index_bytes: 0`: s; MB read | 4.5; 147 | 23; 1,618 | **the store**, after an outage of over 5 days by default |
| anti-entropy, MB/s read | 0.8 | 0.5 | nothing |
| an old volume with 1,000 changed keys: s; MB sent | 7; 9 | 29; 12 | **the store**, which both ends read |
| rebuild at a round trip of 92 ms: s; bytes sent per byte | 5.4; 0.29 | 17; 0.29 | the store |
| rebuild under load, with no WAN delay: s | 9.8 | 18 | the store |
| comparison of all rows, s | 7 | 28 | the store |
| backup to a directory through one machine; its restore, s | 16; 23 | 77; 96 | the store |
| `add-node`; until the old node has freed the space, s | 14; 2 | 31; 13 | the moved data |

The load average was 53 to 133. No run had a wrong value, a lost write or replicas that differed.
