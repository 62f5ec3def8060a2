# Sizing a node from its host

## Problem

`causalkv node` took a heap of 1.5 GiB and 256 MiB of caches on any host. That does not fit a container of 1 GiB, and leaves a
host of 64 GB nearly unused. Only local clusters had a rule. `HostShare` is now that rule, for both.

## Where the heap is chosen

| option | verdict |
| --- | --- |
| `MaxRAMPercentage` | It does not know how many nodes share the host |
| a formula in the launcher | The map is binary, and the rule would exist twice |
| `cluster configure` writes the sizes | It does not run on the hosts |
| **a short JVM before the node's** | 0.8 to 0.9 s in three runs, at a load average above 100 on 32 cores. It is skipped if both the heap and the collector are set |

The node derives its caches and `max_unsettled_bytes` from its actual heap, so they also follow an explicit `-Xmx`.

## Half of the memory

A node's map file does not list nodes that were added to its host later. With half, a host that grows from one node to three
is at 1/2 + 1/4 + 1/6 of its memory. A cgroup's limit is divided too, because a node cannot tell whether the others are inside it.

A limit of 1 GiB gives a heap of 307 MiB and 204 MiB of caches. Three nodes with those sizes served 12,000 ops/s for 45 s on
400,000 values of 1 KiB, with no refusal and at most 657 MiB resident. The sizes were set by hand; no cgroup enforced the limit.

## The collector

The first rule asked for 4 cores a node before it chose the parallel collector. Two are enough. With the main job's mix at
400,000 ops/s, and 12 nodes on 32 cores for 27 s, one run each:

| collector | collection time | within the budget |
| --- | --- | --- |
| parallel, 4 threads | 170 ms | 99.4% |
| serial | 498 ms, in a run with 16% steal time | 98.1 to 98.6%, in an earlier run |

Local nodes that are pinned with `--cpus` keep the serial collector.

## Large caches delayed the start

With a row cache of 17 GiB, a node listened 6.6 s after it had read its configuration. A background thread committed the
cache's index in one `madvise` call, whose lock blocks every other change of the address space. In steps of 2 MiB, it listens
after 1.2 to 1.3 s, against 1.5 to 1.8 s with 256 MiB on the same busy host.

## Details: Sizing

| resource | need |
| --- | --- |
| memory | `memory_bytes`, the Java heap, and about 200 MiB for the JVM and RocksDB's buffers. None of it grows with the key count. Set `MALLOC_ARENA_MAX=2`, as `bin/causalkv` does |
| `row_cache_bytes` | A cached row takes its key and value plus about 70 bytes, and at least 128. The hash index takes 7% |
| `index_cache_bytes` | Half serves batched gets, and half RocksDB. A read that misses the row cache costs one disk read while the indexes, filters and dictionaries fit, which takes about 1.5 MB per GB of rows of 1 KB. If they exceed the half, gets take up to half of `row_cache_bytes` for them, until the next start (`causalkv_storage_lent_cache_bytes`) |
| log | up to twice `checkpoint_bytes` |
| `reserve` | 80 MiB with segments of 16 MiB |
| store | about 1.2 times the compressed live data, plus up to 24 flushes for the newest levels and their compaction. So that it does not delay the log, compaction takes about a minute for its backlog, at 16 MiB/s or more. It speeds up if level 0 grows or the backlog exceeds the free space |
| file descriptors | two for each 256 MiB of the store. Tables get a quarter of the process's limit, and beyond that a get may have to reopen one. The systemd unit's limit is enough for 30 TB |

Blocks of 8 KiB are compressed with zstd and a dictionary of 64 KiB that is trained for each table, except in the newest two levels. A store
below 8 flushes has only those; a flush is at most `checkpoint_bytes` or 40% of the row cache. Two public sets of JSON product records took 28% and
25% of their size in the last level. A read that misses the caches transfers one block.
