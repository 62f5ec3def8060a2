# Superseded figures of 0.1.0

These are of commit da3a580, on 32-core AMD EPYC virtual machines, and against that release's targets.

## Against the targets

| Target | Result | Met |
| --- | --- | --- |
| 20 times Cassandra per CPU second | 32 to 42 times, each at its peak | yes |
| 1,000,000 ops/s on one host, 99% inside the latency budget | 99.1, 98.7, 98.4, 93.0, 81.8 and 80.2% inside | in one run of six |
| at 550,000 ops/s, back inside the budget 3 s after a two-group outage | 99.2 to 99.6% of successes inside from 3 s until the heal; in the fourth second alone, 95.2 to 99.9% | over the outage in all six runs; in that second in four |
| 5 times Cassandra with data at 4 times memory | 9 to 23 times per CPU second, with twice the memory for Cassandra | yes |
| visibility: p50 within 25 ms of the transit, p99 under 500 ms | 6 to 19 ms, and 352 to 377 ms; a p99 of 1.8 s in the run that overloaded | in five runs of six |
| token: p50 32 B, p99 160 B | 31 B and 64 B | yes |
| 4,000,000 ops/s on 256 cores through an outage | 4.37 to 4.42 million over the run, and 4.21 to 4.30 million over the outage, on sites sized for it; as little as 2.5 million in one second, and outside the latency budget | as a mean |
| p99 at most doubles during topology changes | at most 1.2 times over all operations, on separate machines; local reads alone rise more (at c8acfe8) | yes |
| 1,000 nodes, idle CPU under 5% of a core | 900 nodes on 1,000 machines; 3.5% with a tick of 160 ms (at [4ca7090](scale.md#1000-machines)) | in part |

## The marketplace on one host

Twelve nodes with emulated WAN delay share the host and its disk with the load generator. Each node's event loop and each
thread of the generator has its own CPU, and all other threads share the rest. Each command ran six times.

```sh
options="--first-loop-cpu 0 --first-generator-cpu 12 --heap 4g --storage-memory 1g
  --jvm-option=-XX:+UseParallelGC --jvm-option=-XX:ParallelGCThreads=4"
taskset -c 24-31 bin/causalkv bench --workload workloads/marketplace.yaml $options \
  --threads 12 --rate 1000000 --warm-up 70 --duration 30
taskset -c 18-31 bin/causalkv bench --workload workloads/two-group-outage.yaml $options \
  --threads 6 --rate 550000 --warm-up 50 --duration 55
```

| at 1,000,000 ops/s | run 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| inside the latency budget, % | 93.0 | 81.8 | 98.4 | 80.2 | 99.1 | 98.7 |
| misses among local reads, % | 0.9 | 6.3 | 0.6 | 8.7 | 0.4 | 0.4 |
| among remote reads, % | 0.5 | 3.9 | 0.4 | 14 | 0.2 | 0.3 |
| among writes, % | 42 | 86 | 7.2 | 76 | 3.8 | 6.6 |
| local read p99, ms | 4.9 | 12 | 3.8 | 1,565 | 3.3 | 3.6 |
| failed operations | 0 | 0 | 0 | 49,934 | 0 | 0 |
| operations per server CPU second, thousands | 100 | 110 | 101 | 107 | 111 | 102 |
| visibility p50 after the transit, ms | 7 | 18 | 6 | 19 | 6 | 6 |
| visibility p99, ms | 352 | 377 | 360 | 1,802 | 371 | 371 |

Writes decide the result. Each waits for three log batches in a row, on one virtual disk that takes about 500 MB/s from the
twelve nodes and ends at about 840. The runs differ in how many writes are late far more than in CPU time, which points to that
disk's speed; it was not recorded during the runs. **There is no margin at this rate:** in run 4 the delays grew into an
overload, and the rate fell to 975,000. A new node also fills its first log segments with zeros, which doubles the log's
writes. With `--storage-memory 2g` that outlasts the warm-up, and [four of six runs overloaded](node-speed.md).

| at 550,000 ops/s, both large groups down for 20 s | range of the six runs |
| --- | --- |
| successes inside the budget, in each second before the outage | 99.5 to 100% |
| in its first, second and third second | 73 to 86%, 59 to 69%, and 88 to 96% |
| in its fourth second | 99.1, 98.9, 99.9, 99.1, 95.2 and 99.3% |
| from 3 s into it until the heal; the worst of those seconds | 99.2 to 99.6%; 95.2% |
| refusals during the outage | 1.9%, all of them writes to keys with one live replica |
| avoidable refusals, also after the heal | 0 |
| rebind p99 | 1.11, 1.46, **1.65**, 1.32, 1.43 and 1.32 s |
| visibility: p99 of the run, and the maximum | 0.48 to 0.57 s, and 1.4 to 1.6 s |
| token: p50 and p99 of the run, and the highest p99 of a second of the outage | 31 B, 64 B, and 79 to 87 B |
| convergence | 7.6 to 15.6 s, confirmed at 14 to 23 s |

After the heal, five new JVMs start, catch up and compile, and the budget counts them as live from that instant. Between 40 and
92% of the successes are then inside it for 13 s. Three runs were back at 99% by 15 s after the heal, and the other three were
still as low as 84 to 93% in some of the last five seconds, 20 to 25 s after it.
