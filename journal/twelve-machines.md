# Convergence and cold data with a disk for each node

**The question:** `bulk-change-outage.yaml` converged in 40 to 61 s, and `main-job-cold.yaml` had 91% of its steady operations inside the budget. Both were blamed on the one disk that twelve nodes
shared. With a machine for each node, do they reach 30 s and 99%, and how far are they from the limits of disk, network and cores? One machine cannot answer that, because it has one disk.

**The answer:** with their own disks, nodes converge in 17 to 35 s. The limit is then one event loop: that of the busiest source, or of a returning node whose machine is short of CPU time.
The cold job is no worse than the job in memory, but these machines keep neither near 99%, so that target is still unproved.

## Setting

Five sets of twelve virtual machines with 4 cores and 16 GiB, and a collector for each set. Each machine ran one node and the generator of its site, so a local read crosses no network unless its session has rebound.
The nodes emulated the WAN delays, and had the ahead-of-time cache. A power loss was SIGSTOP, and at the heal SIGKILL and a start without the host's boot state, as in `benchmarks/large-cluster/host.py`.
Each machine recorded `/proc/stat`, its threads' `schedstat`, its disk counters and `/metrics`, and sent ten ICMP echo requests a second. Those scripts are not in the repository.

| 26 of the machines, all measured at once with no load | median | worst |
| --- | --- | --- |
| direct writes of 4 MiB | 4,160 MB/s | 2,840 |
| a read of 4 KiB at p50; p99 | 0.06; 0.13 ms | 0.09; 0.34 |
| a write of 4 KiB with `fdatasync` at p50; p99 | 0.14; 0.31 ms | 0.16; 2.7 |
| one TCP connection, through the user-space tunnel | 179 MB/s | 70 |
| round trip at p50; p99 | 1.8; 5.8 ms | 3.6; 12.3 |

The disks are faster than real ones, so their hosts probably cache them. **The hypervisor withheld up to half of some machines' time (steal), and not always of the same ones.**

## Convergence

All runs, in order for each set. Times are seconds from the heal. Steal is the highest of any returning node's machine in the following 20 s.

| set | code | storage memory | last row: median node; last node | replicas agree | steal | check |
| --- | --- | --- | --- | --- | --- | --- |
| A | 29672653 | default | 20.9; 23.4 | 31.4, with the old probe | 10% | no violation |
| A | 0.4.0 | default | 16.6; 29.8 | 30.3 | 31% | no violation |
| B | 29672653 | 64 MiB | 22.3; 22.7 | 23.6, with the old probe | 24% | cut off |
| B | the changes below | default | 13.9; 16.7 | **16.9** | 26% | no violation |
| C | d4e1f388 | default | 14.4; 24.7 | **25.4** | 50% | cut off |
| C | 0.4.0 | default | 26.3; 27.5 | 28.2 | 51% | no violation |
| C | d4e1f388 | default | 19.0; 24.1 | **24.7** | 48% | no violation |
| D | 0.4.0 | default | 23.3; 24.8 | 25.2 | 11% | no violation |
| D | d4e1f388 | default | 19.5; 30.1 | **31.0** | 45% | no violation, 4 avoidable refusals |
| D | d4e1f388 | 64 MiB | 21.3; 33.3 | **35.2**, `MISSED` | 35% | no violation |

The next run's start cut two checks off, so those rows have only the probe's result. Two more runs never started, because the preload ended, or would have ended, after the planned start.
d4e1f388 has the changes below, and gives requests priority over a source's cursors. In all five runs with the changes, the last node was the returning one with the most steal.
**The cost of that priority is not separated** from the machines' differences: the median node took 14.4 to 19.5 s with it, and 13.9 s in one run without.

### The limits

Five nodes receive 8.1 million rows: 5.1 GB in their logs, and 1.4 GB on the network. The figures are from the run of 16.9 s.

| step | work of the busiest node | seconds |
| --- | --- | --- |
| restart, and the lists of changed partitions | | about 4, measured |
| disk | 1.06 GB to the log, and as much in flushes | 0.5 |
| network | 0.32 GB sent | 1.8 |
| **limit of disk and network, with the restart** | | **about 6** |
| a source's event loop | 37% zstd, 20% walks of the row cache, 11% searches of the requested ranges, 6% encoding | 11.7, measured |
| a receiver's event loop | 19% decompressing and decoding, 17% the probe's table of changes, 5% the row cache | 6.4 to 10.6, measured |

The best run takes 2.8 times the limit, with one to three of four cores idle on most machines. A returning node's compilers take up to another core.

### Changes

They ran only together. The evidence for each is a trace, not a run without it.

| problem | change | effect |
| --- | --- | --- |
| Every shard asked its nearest source. Two survivors sent 469 and 423 MB, and two others 70 and 13 | a node prefers the source that sends it the fewest other shards | the seven sent 109 to 322 MB |
| A window of 4 MiB is 20 MB/s at 200 ms | it grows with a round trip above 50 ms, within the same memory budget | not isolated. Spreading needs it, since it selects sources up to 220 ms away |
| Each chunk visited all retained writes | an index by key | was 15% of a receiver's loop in a profile of three nodes; absent afterwards |
| The probe's sample was a dump, whose cursor waited for a flush of 1 GB | it looks up 10,000 random keys | from the last row to agreement: 0.2 to 1.9 s; it had been 8.0 and 0.9 |

The last change only removes an error of the measurement, and the runs of 0.4.0 had it too. Spreading has a cost: more bytes cross between regions, and a slow source is no longer avoided by chance of distance.
The emulated delay does not limit TCP's own window, which a real link of 200 ms may.

Not tried: compression on another thread, one walk of the row cache for all shards, and moving a transfer away from a slow source. The first two would take at most 57% from a source's loop, which is about what the receivers allow.

## Cold data

`main-job-cold.yaml` with 32 MiB, and as a control `main-job.yaml` at the same rate with default memory, on the same machines. None of the four runs had a violation or an avoidable refusal.

| | set A: cold | in memory | set E: cold | in memory |
| --- | --- | --- | --- | --- |
| code | 29672653 | 29672653 | d4e1f388 with the trials below | d4e1f388 |
| **steady operations inside the budget** | **91.3%** | **90.4%** | **76.5%** | **75.0%** |
| mean steal; echo requests over 5 ms | 4.5%; 3.6% | 6.3%; 5.3% | 11%; 9.3% | 15%; 14.5% |
| before the outage, at a node in a second with under 1% steal: inside the budget | 98.0% | 98.6% | 95.9% | 92.8% |
| the same: local reads that missed it, of all operations | 0.66% | 0.14% | 0.74% | 0.07% |
| the same with 5% steal or more: inside the budget | 85% | 87% | 79% | 76% |
| local read at p50, ms | 2.66 | 2.08 | 2.93 | 2.38 |
| convergence, s | 7.0 | 6.1 | 7.6 | 6.0 |

A control at 400,000 ops/s by mistake was abandoned. A fifth run, cold at d4e1f388, agreed after 11.2 s; its check and its report were cut off. The controls had more steal, which flatters the comparison of the totals.

- **The disk is not the limit.** A node makes 2,200 to 3,200 reads a second, of at least 24,000 that its disk serves. Convergence was 18 s on the shared disk.
- **The store's share** of the misses is about 0.6 points before the outage. It is larger in the outage, when rebound sessions cross the tunnel to reach a busier node: 8% of the operations at nodes without steal were late local reads, against 0.1 to 0.2% in memory.
  Those are not the same nodes in both runs, so that is only an indication.
- **A miss takes about 1 ms in the node, ten times its limit** of one read and one decompression. Inside the node, 4.6% of gets took over 2.5 ms, against 0.4% in memory. A miss takes about 85 µs of a reader thread, 38% of it in RocksDB's native library, presumably in zstd.
  A poll's misses are one batch, and the loop, the reader and the loop again must each be woken.

Two trials alternated every 2 s within the run on set E, so they share its machines. Neither was kept: together they gain at most 1.7 points, for 4 to 7% more CPU time.

| | gets within 1 ms in the node | late local reads, % of operations: before; in; after the outage | server cores before it |
| --- | --- | --- | --- |
| unchanged | 62% | 8.1; 26.3; 8.0 | 8.6 |
| a poll's misses split over both reader threads | 69% | 7.3; 25.0; 8.2 | 8.5 |
| a scheduler slice of 0.3 ms for those threads | 62% | 7.0; 26.2; 8.4 | 8.5 |
| both | 70% | 6.4; 24.6; 7.8 | 9.0 |

The target of 99% needs machines with no steal and a round trip well under 1 ms to be tested.
