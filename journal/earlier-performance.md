# Performance of earlier commits

Figures are from shared AMD EPYC virtual machines, with 32 cores and one virtual disk unless a section says otherwise, fsync on, and
every answer checked. No run had a violation. Identical runs can differ by up to 30%. [Benchmarking](../docs/benchmarking.md) defines the
figures, and [performance under faults](earlier-fault-performance.md) has outages, overload and the rebind storm.

All but the first section are of commit da3a580. [The manual](../docs/performance.md) has the current figures.

## The main job

Twelve nodes and the generator share one host, with default settings. Both large failure groups lose power for the second of
three minutes. The commits ca5c0a6d and 305a098 ran alternately, with the seeds 501 to 503. The former's nodes started from the
[ahead-of-time cache](../docs/deployment.md#faster-starts); those of 305a098 did not, because it does not create it by default.

```sh
bin/causalkv bench --workload workloads/main-job.yaml --warm-up 40 --rate 48000 --workload-seed 501
```

| at 48,000 ops/s | ca5c0a6d | 305a098 | target |
| --- | --- | --- | --- |
| operations per server CPU second | 16,548; 18,281; 17,830 | 9,232; 8,845; 9,601 | |
| ratio, whole run | 1.79; 2.07; 1.86 | | 3: **missed** |
| ratio, first minute | 2.35; 2.65; 2.00 | | |
| ratio, second minute | 1.82; 2.32; 1.88 | | |
| servable operations inside the budget, % | 96.01; 99.01; 98.03 | not reported | 99: **missed in two runs** |
| successes inside the budget, % | 96.02; 99.02; 98.05 | 94.64; 97.79; 88.59 | |
| local read p50, ms | 1.9 to 2.0 | 1.2 to 1.3 | |
| local read p99, ms | 10.5; 4.4; 5.5 | 8.6; 4.2; 30.2 | |
| write p50, ms | 55.8 to 58.6 | 57.3 to 73.7 | |
| avoidable refusals in 8.7 million operations | 0; 0; 0 | 0; 0; 0 | 1 in 100,000 |
| visibility: p50 after the transit / p99, ms | 9.5 to 9.7 / 330 to 342 | 4.1 to 4.3 / 283 to 307 | 25 / 500 |
| rebind p99, ms | 489 to 516 | 582 to 594 | 1,500 |
| token p50 / p99, bytes | 28 / 43 to 46 | 28 / 41 | 32 / 160 |
| convergence confirmed, s | 3.8 to 7.9 | 9.2 to 10.6 | 30 |
| time that the 32 virtual CPUs waited for the hypervisor, s | 193; 9; 100 | 748; 587; 1,453 | |

**The physical CPUs were contended, more so in the runs of 305a098** (last row). The ratios are therefore uncertain, and the table
does not show that ca5c0a6d meets the budget more often. In three earlier pairs, with the seeds 401 to 403, commit e1d9516 had
ratios of 1.69 to 1.81, and both versions had 98.8 to 99.2% of their successes inside the budget.

Neither version compares replicas in the first two minutes. The lower CPU time costs latency, because a node polls every 1.7 ms. Part of
it has also moved: the flush of a log write now runs in a kernel thread, which is not counted. The host's CPU time for a whole
command, with the generator, the preload and the checker, was 1,281 to 1,403 s against 2,009 to 2,444 s.

The worst seconds follow the heal, while five JVMs start. With the seed 502, the first four had 64 to 92% of their operations inside
the budget, and took 15% of the run's CPU time. [The journal](cost-at-low-rates.md) has the profile and the roofline.

Single runs of other configurations follow. Those of `main-job.yaml` have `--warm-up 40`, and **all miss the target of 99%**.

| run | commit | operations per server CPU second | servable operations inside the budget | avoidable refusals | CPU steal |
| --- | --- | --- | --- | --- | --- |
| `main-job.yaml --rate 400000 --workload-seed 504` | ca5c0a6d | 79,280 | 95.70% | 510 in 72 million | 0.0% |
| `main-job.yaml --rate 48000 --secure` | ba21ea0a | 16,661 | 98.99% | 0 | 0.0% |
| `main-job.yaml --rate 48000 --nodes-per-site 2` | ba21ea0a | 11,413 | 98.46% | 0 | 0.0% |
| `main-job.yaml --rate 12000`, with every `read_fraction` set to 0.5 | ba21ea0a | 4,644 | 93.84% | 0 | 1.5% |
| `marketplace.yaml --rate 1000000 --warm-up 30 --duration 18` | ba21ea0a | 76,816 | 26.40% | 0 | 13.4% |

- At 400,000 ops/s, 305a098 was not run with the seed 504. With the seed 404, on another virtual machine, it had 54,451
  operations per CPU second, 95.5% of its successes inside the budget and no avoidable refusal. The ratio of these unpaired runs is 1.46;
  the target of 2 is **missed**. Both had a write p99 of 0.34 s.
- With `--secure`, the maximum visibility delay was 6.1 s, against at most 1.5 s in the other runs; its p99 was 317 ms. The cause is not known.
- In the run of `marketplace.yaml`, the generator's own delay was 139 ms at p99. An earlier run, of 639a133 with the serial collector,
  had 118,255 operations per CPU second and 91.7% inside the budget.

An idle node took [8 to 11% of a core](idle-cost.md) on a busy host; the target is 2%. With
[fewer periodic messages](frontier-traffic.md), it took 7.3 and 8.5% on a machine of 8 cores. Neither was repeated at ca5c0a6d.

### The cost of the fixes

The commits c407f588 and d5cc63bd ran alternately, with the command above and the workload's own seed. The latter also
[syncs a counter](bugs/l2_image_and_wipe.md) for each log batch, and has the other fixes up to that commit. No run had a violation.

| at 48,000 ops/s | c407f588 | d5cc63bd |
| --- | --- | --- |
| operations per server CPU second | 19,242; 18,303; 20,293 | 13,524; 14,372; 14,278 |
| servable operations inside the budget, % | 99.2; 99.0; 99.2 | 93.3; 95.5; 95.8 |
| avoidable refusals in 8.7 million operations | 0; 0; 0 | 64; 0; 0 |
| write p50, ms | 55.0; 55.8; 55.0 | 64.0; 59.9; 59.6 |
| write p99.9, ms | 461; 510; 459 | 1,106; 733; 676 |
| token p50 / p99, bytes | 28 / 43 | 33 / 52 to 53 |
| time that the 32 virtual CPUs waited for the hypervisor, s | 20; 31; 14 | 72; 6; 11 |

Efficiency fell by 30%, 21% and 30%. The 64 refusals were in one second, 3 s after the heal.

## Efficiency

`workloads/peer-comparison.yaml`: three sites, two cores each, no WAN delay, 1 million keys of 1 KiB, 85% reads.
[Peer comparison](../docs/peer-comparison.md) gives the settings of the other systems.

```sh
bin/compare-peers --rounds 3 --duration 15
```

Medians and ranges of three alternating rounds, with two causalkv nodes a site:

| System | Operations per CPU second | ops/s | Read p99 | Write p99 |
| --- | --- | --- | --- | --- |
| Cassandra 5, at its peak | 3,726 (3,704 to 4,083) | 19,621 | 60 ms | 74 ms |
| MongoDB with causal sessions, at its peak | 1,196 (1,182 to 1,315) | 4,217 | 136 ms | 2,031 ms |
| causalkv, at its peak | 130,381 (124,162 to 156,166) | 677,806 | 83 ms | 118 ms |
| causalkv, at Cassandra's rate | 5,873 (5,705 to 7,605) | 19,635 | 2.9 ms | 10.8 ms |

The ratio of the peaks is 34 (32 to 42) to Cassandra, and 109 (105 to 119) to MongoDB. It comes from batching, so it
shrinks with the load: at Cassandra's rate it is 1.6.

With one node a site, in three alternating runs of each version on the same machine:

```sh
bin/causalkv bench --workload workloads/peer-comparison.yaml --topology workloads/three-sites.yaml \
  --duration 15 --warm-up 20 --heap 2g --storage-memory 2g --cpus 0-1 --cpus 2-3 --cpus 4-5
```

| Version | ops/s | Operations per CPU second | Median relative to da3a580 |
| --- | --- | --- | --- |
| da3a580 | 584,000 to 697,000 | 161,000 to 193,000 | |
| the same with TLS (`--secure`) | 557,000 to 602,000 | 155,000 to 167,000 | 0.86 |
| `baseline` (d02ff2e) | 247,000 to 268,000 | 103,000 to 125,000 | 0.64 |
| [roofline](node-speed.md), estimated | | 560,000 | 3.1 |

The gain over `baseline` depends on the machine. That version does not touch its heap at start, and on this machine the first
touch of a page is slow. On another, it equalled a version that does, at about 200,000.

## Data larger than memory

Three 8-core AMD EPYC virtual machines each ran both systems, 35 minutes apart, with the seeds 201 to 203. causalkv is
at da3a580. Each site has two cores and 4 GiB of values in 4.2 million keys, and all three share one disk. A run is ten
minutes of a closed loop, with compaction throughout.

```sh
bin/compare-peers --large-data --systems cassandra --site-memory 1024 --peer-site-memory 2048 --seed 201
bin/compare-peers --large-data --systems causalkv --site-memory 1024 --nodes-per-site 1 --leveled-compaction --seed 201
```

| Machines 1, 2 and 3 | Cassandra 5 | causalkv |
| --- | --- | --- |
| memory of a site, page cache included | 2 GiB | 1 GiB |
| sessions | 512 | 2,000 |
| operations per CPU second | 5,608; 5,748; 3,629 | 52,705; 74,919; 83,763 |
| ops/s | 29,502; 29,882; 19,066 | 143,941; 185,335; 208,567 |
| read p99, ms | 51; 64; 71 | 97; 79; 72 |
| write p99, ms | 55; 72; 75 | 44; 56; 50 |
| failed operations | 0; 0; 0 | 0; 0; 1,823 |

The ratios per CPU second are 9.4, 13.0 and 23.1. A machine's speed changes between runs, which probably explains the spread.
The [roofline](cold-reads.md) is about 125,000 operations per CPU second. The disk limits causalkv's
throughput, which is 4.9 to 10.9 times Cassandra's. At that peak, 64 to 71% of its operations are inside the latency budget.

| causalkv, range of the three machines | 4.2 million keys | a tenth of the keys (`--key-scale 0.1 --duration 120`) |
| --- | --- | --- |
| peak resident memory of a node | 830 to 856 MiB | 808 to 833 MiB |
| bytes written to disk per logical byte, at all three replicas | 10.2 to 10.3 | 5.8 |
| bytes sent between sites per logical byte | 2.1 to 2.2 | 2.2 |

The machines' disks had 24 GB free, which dictated two settings. Cassandra does not run in 1 GiB, so its data is only
twice its memory. causalkv used leveled compaction, because that commit's default needed space for a second
copy of the store. On machine 3, compactions still filled the disk or nearly did several times. At three of those times,
1,823 of the 125 million operations were refused with `OVERLOADED`. Cassandra ran on Debian's Java 17 and jemalloc.

## Single operations

```sh
bin/causalkv bench-operations --topology workloads/three-sites.yaml --workload-seed 201
```

One run on each of the same three machines at da3a580, through the public Java client, with the seeds 201 to 203, which
were not used for tuning. The nodes had the ahead-of-time cache. No call failed or returned a wrong value. Each cell is the
range over the runs and over Zipf 0.99, Zipf 1.2 and uniform keys. A multi-get, scan or batch has 10 keys.

| Operation | 100 B: sync p50, ms | async ops/s | 1 KiB: sync p50, ms | async ops/s | 1 MiB: sync p50, ms | async ops/s |
| --- | --- | --- | --- | --- | --- | --- |
| get | 0.12 to 0.46 | 370,000 to 1,500,000 | 0.12 to 0.37 | 370,000 to 1,000,000 | 0.60 to 2.9 | 740 to 3,000 |
| multi-get | 0.13 to 0.44 | 39,000 to 140,000 | 0.14 to 0.48 | 44,000 to 110,000 | 4.9 to 13 | 97 to 260 |
| scan | 0.14 to 1.4 | 36,000 to 250,000 | 0.17 to 1.3 | 9,200 to 100,000 | 5.7 to 21 | 97 to 330 |
| put | 0.84 to 4.0 | 91,000 to 180,000 | 0.86 to 4.3 | 72,000 to 110,000 | 2.6 to 8.0 | 200 to 250 |
| batch put | 3.8 to 5.4 | 8,200 to 14,000 | 3.7 to 5.1 | 7,100 to 11,000 | 15 to 47 | 19 to 25 |
| delete | 0.93 to 3.7 | 110,000 to 170,000 | 0.91 to 8.6 | 77,000 to 190,000 | 0.91 to 1.9 | 2,500 to 3,000 |

A scan of 1 MiB items takes one round trip for each, and costs about as much as ten gets.

The p99 of 1,000 small requests a second, on machines 1, 2 and 3:

| | Alone | Beside 100 requests of 1 MiB a second | Budget |
| --- | --- | --- | --- |
| get | 1.7, 0.4 and 0.6 ms | 4.0, 1.0 and 1.6 ms | 5 ms |
| put | 8.7, 2.0 and 4.8 ms | 11.3, 3.6 and 5.5 ms | 15 ms |

Beside the large values, the gets' p99.9 is 11 to 26 ms, against 0.7 to 3.6 ms alone.

Over the Redis protocol, before da3a580, one node served 462,000 to 616,000 pipelined reads a second, against 439,000 to
949,000 native ones, and 49,000 to 62,000 without pipelining. [The journal](redis-pipelining.md) has the commands.

## Separate machines

These runs had one node on each virtual machine of 3 cores (AMD EPYC, 12 GiB), emulated WAN delays and no TLS. Every
packet passed through a user-space tunnel on the same cores, which took at least as much CPU time as the node. The
machines' speeds differ by up to a factor of 2. [The journal](scale.md) has the run on 1,000 machines and the
earlier attempts, and [capacity](../docs/capacity.md) extrapolates.

### 4 million operations a second through an outage

Three runs of da3a580, on 85 machines with 255 cores. The sites are
[sized for this outage](../docs/capacity.md#sizing-sites-for-an-outage): 5 nodes at each site that fails, 12 at na4, 10 at eu3 and
at eu4, and 7 at each of the others. The workload is `marketplace.yaml` with both large groups down from 4 s to 24 s. Their
nodes were stopped with SIGSTOP, and at the heal killed and restarted. Each run had a new cluster, so no earlier outage
had warmed up the code.

```sh
# On the collector. Each of 42 generators (4 cores) has --generator I/42 --threads 2 --tick-us 40000 --max-operations 262144.
bin/causalkv bench --workload outage.yaml --seed HOST:7400 --rate 4500000 --users 4500000 --key-scale 4 --warm-up 26 \
  --duration 46 --generators 42 --collector 0.0.0.0:7390 --external-faults --start-at UNIX_SECONDS
```

To save packets, the nodes had `poll_interval_micros: 10000` and `group_commit_micros: 20000`. **With these batches and
the generators' tick, under 1% of operations met the latency budget.** The nodes also had 2 GiB of storage memory, their
event loops at nice -10, their C2 compiler threads at nice 10, the ahead-of-time cache and no `event_loop_cpu`. The
generators had `-XX:+UseParallelGC -Xms3g -Xmn1500m`. At least half of each machine's memory was written once before the
first run, because the first touch of a page is slow on a new virtual machine.

| successful ops/s | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| before the outage | 4,549,000 | 4,436,000 | 4,539,000 |
| the 20 s of the outage | 4,301,000 | 4,261,000 | 4,206,000 |
| its worst second | 2,816,000 | 3,331,000 | 2,512,000 |
| the 22 s after the heal | 4,502,000 | 4,453,000 | 4,483,000 |
| their worst second | 4,242,000 | 4,146,000 | 4,212,000 |
| all 46 s | 4,419,000 | 4,368,000 | 4,367,000 |

Each run checked about 279 million operations, with no violation. Only the first three seconds of the outage were below
4 million.

| over all 46 s | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| operations per node CPU second | 73,100 | 70,300 | 67,700 |
| failed operations | 2.7% | 3.8% | 3.8% |
| avoidable refusals | 1.9 million | 3.9 million | 3.0 million |
| highest p99 of a second, before the outage | 0.30 s | 0.88 s | 0.38 s |
| the same, afterwards | 2.4 s | 2.0 s | 2.3 s |
| rebind p99 | 3.9 s | 3.6 s | 4.4 s |
| visibility p99 / max | 0.94 / 1.6 s | 1.0 / 2.6 s | 1.2 / 2.6 s |
| replicas agreed after the heal / confirmed | 17.3 / 32.6 s | 17.9 / 34.1 s | 16.5 / 31.8 s |

Most failures were `OVERLOADED`; 0.9% of the operations were writes to keys with one live replica. The comparison of the
replicas took 15 to 16 s, so `convergence_limit` is `UNPROVED` in all three runs. In run 2 the hypervisor withheld three
quarters of one generator's CPU time in the seconds before the outage.

### Throughput per core

The same run at three sizes at c8acfe8, with the offered rate, the keys and the generators in proportion to the cores. None
had a violation.

| server cores | offered ops/s | ops/s per core in the outage | operations per node CPU second, all 46 s |
| --- | --- | --- | --- |
| 48 | 847,000 | 16,600 | 62,700 |
| 105 | 1,853,000 | 17,100 | 67,000 |
| 255, three runs | 4,500,000 | 15,600 to 16,200 | 58,300 to 62,300 |

The lowest figure is 9% below the highest per core, and 13% per CPU second, which excludes the tunnel.

### Topology changes

The steps of [`bin/bench-topology-changes`](../docs/topology-changes.md#benchmark) on 36 machines at c8acfe8, with default
settings, 50,000 ops/s and 1 million keys. In two runs no operation failed, and there was no violation. Each cell has the
median and the maximum of the per-second p99 in ms, whichever run was worse.

| phase | seconds | all operations | local reads | writes |
| --- | --- | --- | --- | --- |
| steady, 12 nodes | 20 | 214 / 216 | 13 / 42 | 266 / 272 |
| grow to 36 nodes | 44 to 50 | 221 / 259 | 36 / 150 | 278 / 330 |
| steady, 36 nodes | 15 to 21 | 217 / 221 | 25 / 48 | 266 / 276 |
| replace a dead node | 13 to 15 | 221 / 224 | 23 / 44 | 270 / 276 |
| drain a site | 15 to 18 | 216 / 220 | 21 / 53 | 266 / 274 |

WAN round trips dominate the p99 of all operations. That of local reads more than doubles during the growth.
