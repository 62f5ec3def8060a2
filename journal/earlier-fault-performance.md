# Performance of earlier commits under faults

[The main job](earlier-performance.md#the-main-job) and the sections from [failed links](#failed-links) on are of commits between 305a098 and c407f588. The other runs are of
commit `da3a580`, on 8-core AMD EPYC virtual machines with emulated WAN delay, and passed the checker
with no violation. The nodes had the ahead-of-time cache (`bin/causalkv create-aot-cache`), and the runs had new seeds
(`--workload-seed 201` and up). A cell lists each run, or their range. Misses are in bold.
[Benchmarking](../docs/benchmarking.md) defines each figure. The targets are under 1 avoidable refusal in 100,000 operations, a
rebind p99 of 1.5 s, visibility within 3 s, a token p99 of 512 B, and convergence within 30 s.

## Outages

Twelve nodes serve 4,000 operations a second each, on 200,000 keys. Visibility and tokens are those of the outage.
In every run but the one marked *, **no refusal was avoidable before the first heal**.

### Two nodes on each machine

The generator has a seventh machine. A crash stops the process without closing its connections; the heal kills and
restarts it. A node listened 1.3 to 2.3 s after the heal, and had caught up 1.2 to 2.5 s later.

```sh
bin/causalkv cluster configure --hosts HOSTS --directory DIR --insecure --emulate-wan --storage-memory 256m
bin/causalkv bench --workload workloads/NAME.yaml --seed HOST:7400 --rate 48000 --key-scale 0.2 --warm-up 15 \
  --external-faults --start-at TIME --json
```

| workload | operations | avoidable refusals | rebind p99, ms | visibility p99 / max, ms | token p99, B | convergence / confirmed, s |
| --- | --- | --- | --- | --- | --- | --- |
| `two-group-outage` | 2.9 M | 0, 0, 0 | 606-618 | 279-459 / 1,237 | 41-44 | 3.6-4.4 / 4.7-9.0 |
| `staggered-outage` | 3.4 M | 0 | 414 | 381 / 717 | 46 | 3.6 / 5.3 |
| `rolling-outage` | 4.9 M | 0 | 352 | 299 / 897 | 50 | 3.9 / 6.7 |

The five runs shared one cluster, whose first warm-up was 45 s.

### All nodes and the generator on one machine

```sh
bin/causalkv cluster start --directory /tmp/c --heap 768m --storage-memory 256m
bin/causalkv bench --directory /tmp/c --workload workloads/NAME.yaml --rate 48000 --key-scale 0.2 --warm-up 60 --json
```

| workload | operations | avoidable refusals | rebind p99, ms | visibility p99 / max, ms | token p99, B | convergence / confirmed, s |
| --- | --- | --- | --- | --- | --- | --- |
| `two-group-partition` | 2.9 M | 0, 0, 0 | 774-860 | 336-422 / 1,745 | 43-44 | 2.1-3.1 / 3.9-5.9 |
| `staggered-partition` | 3.4 M | 0, 0 | 762-795 | 299-342 / 1,679 | 46 | 2.0 / 3.9-5.0 |
| `rolling-partition` | 4.9 M | 0, 0 | 733-737 | 334-371 / 1,163 | 46-50 | 1.6-1.7 / 3.8-4.3 |
| `two-group-outage` | 2.9 M | 0, **700**, 0 | 578-770 | 295-369 / 1,044 | 43-44 | 8.6-13.1 / 12.5-19.7 |
| `staggered-outage` | 3.4 M | 0, **41,495** | 373-414 | 381-440 / 1,139 | 46-48 | 9.7-13.1 / 15.8-20.5 |
| `rolling-outage` | 4.9 M | 0, 0 | 412-463 | 326-414 / 1,393 | 50 | 7.8-8.3 / 12.2-12.3 |
| `one-minute-outage` | 5.3 M | **2,125, 401** | 647-655 | 252-276 / 1,278 | 41 | 11.6-12.1 / 18.7 |
| `ten-minute-outage` | 32 M | 0, 319, **4,479** | 520-733 | 234-262 / 1,679 | 42 | 8.5-11.7 / 12.5-17.0 |
| the same, 1,000,000 keys | 32 M | **41,010**, 118 †, 0 | 512-803 | 249-297 / 1,319 | 42 | 14.9, **33.1** †, 13.4 / **34.3, 45.2** †, **30.4** |
| `hot-key` | 2.9 M | 0 | 958 | 154 / 561 | 44 | 11.5 / 13.8 |
| `three-group-outage` | 4.4 M | **12,361** | 1,130 | 272 / 537 | 41 | 10.9 / 16.4 |
| `scans-and-multi-gets`, 30,000 ops/s | 1.8 M | **329,673** | 745 | 375 / 803 | 64 | 25.7 / 27.9 |
| `rebind-storm` *, 250,000 ops/s | 75 M | **4.0 million** | 1,057 | 187 / 721 | 41 | 19.4 / 23.6 |

† The hypervisor took 23% of the CPU time; in the other runs on one machine it took at most 4%.

- **Refusals after a crash is healed miss the target in 9 of these 19 runs.** Five new JVMs saturate the eight cores, and
  the comparison of replicas adds to that. Refusals count from 3 s after the heal, and a write waits only 2 s for a
  replica to listen.
- Ten minutes is the longest of these outages; [one hour](#an-outage-of-one-hour) is below. A catch-up sends each changed key once, so its time grows with
  their number. **With 1,000,000 keys, no run proved convergence within 30 s:** one comparison takes 12 to 19 s, so all
  three have `convergence_limit: UNPROVED`.
- The survivors' resident memory grew by 4 to 6% in ten minutes, and by under 1% with three groups down for 45 s.

## Rebind storm

`rebind-storm` replays 60,000,000 distinct sessions against seven survivors. They served 240,000 ops/s, with **637,629**
avoidable refusals in 26 of the outage's 270 seconds. The rate is too high for twelve nodes on this machine: 303,000
refusals came in the 10 s before the outage, and the rest after the heal.

| sessions replayed, millions | 3.0 | 11.4 | 22.3 | 32.1 | 42.8 | 53.7 | 60.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| survivors' resident memory, MiB | 5,445 | 5,562 | 5,651 | 5,679 | 5,736 | 5,801 | 5,885 |
| their heap in use, lowest of 9 s, MiB | 855 | 900 | 928 | 1,030 | 940 | 965 | 1,194 |

## Overload

The target at three times capacity is 90% of peak throughput, and a return to the latency budget within 5 s.
`overload-outage` overloads the survivors of an outage twice for 15 s. One machine cannot both give seven nodes a core
each and offer three times their capacity, so there are two setups, with three runs each. The generator and the nodes
that fail have the cores that the survivors do not. Both setups use `--heap 768m --storage-memory 256m` and `--key-scale 0.1`.

| | 3 survivors, a core each | 7 survivors on 2 cores, from 5 s before time 0 |
| --- | --- | --- |
| nodes | `--topology workloads/seven-sites.yaml`, slowed by `-XX:TieredStopAtLevel=3` | |
| generator | `--rate 28000 --threads 4 --warm-up 15` | `--rate 40000 --threads 6 --warm-up 60`, with `-XX:+UseParallelGC -Xms12g -Xmx12g -Xmn8g` |
| offered, ops/s | 504,000 | 720,000 |
| successful, ops/s | 113,000, 184,000, 111,000 | 180,000, 256,000, 256,000 |
| as a share of the throughput at 7.2 times the base rate, which is 1.1 to 1.8 times the capacity | 105%, 97%, 95% | 113%, 142%, 157% |
| as a share of the run's best 5 s | **89%, 86%, 86%** | **88%**, 92%, **85%** |
| p99 of successes; visibility p99 | 0.9-1.0 s; 1.2 s | 0.9-1.2 s; 1.3-1.9 s |
| inside the budget at the base rate, in the median second before | 88-93% | 17-58% |
| back at that level after a fall to the base rate | 2, 2, 3 s | 1 s |
| end of avoidable refusals after a fall to 4.2 times the base rate | none within 10 s, 1 s, 4 s | none within 10 s, 4 s, 6 s |

- The offered load was 2.7 to 4.5 times the successful one, depending on the machine's speed.
- The second overload served 84 to 108% of the first.
- At most 94% can be inside the budget with three survivors, because the other 6% are writes with one replica left.
- The base rate is 15 to 25% of the capacity. At 4.2 times that rate, the nodes missed the budget before the overload
  too (in one run only for the first seconds, but then throughout the 10 s after it), so
  **a return to the budget is shown only for a light load**.
- A refused session counts as not rebound, so the rebind p99 under overload is 1.8 to 11 s.

## One node fails

`node-failure` cuts the power of one node for 10 s, and later pauses another for 5 s. Each of six nodes has one core,
including its compilers, and uses a third to two thirds of it.

```sh
bin/causalkv cluster start --directory /tmp/c --heap 768m --storage-memory 256m --nodes-per-site 2 \
  --topology workloads/three-regions.yaml --cpus 0 --cpus 1 --cpus 2 --cpus 3 --cpus 4 --cpus 5
taskset -c 6-7 bin/causalkv bench --directory /tmp/c --workload workloads/node-failure.yaml --rate 160000 \
  --threads 2 --key-scale 0.1 --warm-up 60 --json
```

| p99.9 of all operations, ms | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| median second before the failure | 180 | 825 | 177 |
| the second of the power loss | 721 | 860 | 532 |
| median second while that node is down | 364 | 1,761 | 362 |
| worst second of the run | **2,556** | **3,113** | **1,130** |
| refusals in 9.7 million operations | **137,426** | **613,868** | 0 |

**The failure shows at p99.9.** With no fault that percentile is a write at the most remote site, and while a
node is down the next origin is farther still, which doubles it. In the seconds with refusals, the generator was
mostly behind its schedule, by up to 0.5 s, while the nodes had CPU time to spare. In run 2 that began before the failure.
In run 1 all refusals came when the paused node resumed, which is also when `bench` starts to compare the replicas.
[The journal](fault-targets.md) separates those two causes.

## Failed links

```sh
bin/audit --aot-cache --minutes 5.9 --scenarios failed_links --seed N
```

Five runs, each with 12 nodes and 360 sessions on one saturated 8-core machine, applied 200 sets of 2 to 20 failed links, half of
them one-way. Requests count from 3 s after each change.

| requests | count | result |
| --- | --- | --- |
| whose site had a link to a replica | 4,491,479 | none refused |
| whose site had none | about 7,100 | refused, all but 11 within 250 ms |

The second kind is **158 in 100,000**, with every node up: no node forwards a request for a key that it does not hold.

## Power loss at all sites

Twenty-four nodes with default settings ran on four 8-core machines, and the generator on a fifth, with
`workloads/all-sites-power-loss.yaml --rate 48000 --key-scale 0.3 --warm-up 15 --external-faults`. Each row is one run. Times are
from the start of `bin/causalkv node`.

| version | nothing served for | refusals for a further |
| --- | --- | --- |
| 305a098, without the ahead-of-time cache | 4 s | 6 s |
| before c407f588, with the cache | 4 s | 7 s |

The target is half of 305a098's times, and **is missed**. Nodes start after 2.8 to 3.8 s, and join the frontier 4 to 5.5 s later.

## An outage of one hour

Both large groups were down for an hour, at 48,000 ops/s on 10 million keys. This is one run of commit `92f9b17`. Each of the 12 nodes had its own
2-core machine, default settings and no ahead-of-time cache. The generator and its collector had two more machines.

```sh
bin/causalkv cluster configure --hosts HOSTS --directory DIR --insecure --emulate-wan
bin/causalkv bench --workload workloads/one-hour-outage.yaml --seed HOST:7400 --generators 1 --collector 0.0.0.0:7390 \
  --warm-up 20 --external-faults --start-at TIME --json
```

| from the heal until | target | seconds |
| --- | --- | --- |
| the five returning nodes have started | | 2.8-4.8 |
| each of their replicas serves an unchanged key | 3 s after its start | 4.1-7.8, which is at most about 3 s after its start |
| shards that had one survivor acknowledge writes | 3 s after the start | 4.7-5.3 |
| each returning replica coordinates a write | | 4.7-10.2 |
| convergence is proved | 30 s | **37.4** |

- **Convergence misses its target.** The largest catch-up, of 666,666 rows, ended 32 s after the heal.
- The checker found no violation and 1 avoidable refusal in 183 million operations.
- The visibility p99 was 315 ms, the rebind p99 352 ms and the token p99 42 B. No node exceeded 3.7 GiB of resident memory.
- **Only 35% of the operations were inside the latency budget.** The median local read took 6.9 ms; the cause was not traced.


## Large clusters


These runs used virtual machines with 2 cores and 8 GiB, default protocol settings and emulated WAN delay. Packets pass through a tunnel
on the same cores, whose time is not counted, and the machines' speeds differ by up to a factor of 2. Every `bench` run passed its check, but for one noted below.
[The journal](scale.md#1008-nodes-on-120-machines) has the earlier runs and the causes.

### 1,008 nodes

Each site has 84 nodes on 10 machines, with `-Xmx320m` and `--storage-memory 64m`. Six more machines generate the load. The median machine was
80 to 90% busy. Commit `3b6032b3` was started once, and ran the workload three times.

```sh
bin/causalkv bench --workload workloads/large-cluster.yaml --seed HOST:7400 --generators 6 --collector 0.0.0.0:7390 \
  --external-faults --start-at TIME --json
```

| | target | result |
| --- | --- | --- |
| all nodes serve, after the last one listens | 60 s | 51 s, which is 85 s after the launch |
| nodes that one node dials during the start | 150 | 62 at the median, and **up to 227** |
| the same, by the end of the third run | | 113, and **up to 339** |
| avoidable refusals in 3.05 million operations | 30 | **113**; 25; 1 |
| convergence proved after | 15 s | **44.5; 25.3; 15.3 s** |
| the last catch-up ended after | | 13.1; 12.6; 10.4 s |
| highest token p99 of a second, before second 15 and with 40 nodes stalled | within 16 B | 51 and 50; 50 and 50; 50 and 50 B |

- No refusal was avoidable while the 40 nodes were stalled. All came while both large groups were, when some survivors' machines were saturated.
- **The first run did not prove convergence within 30 s.** The proof needs an answer from every node, and one poll of the second run took 10 s.
- The counts of dialed nodes are from before the shards of a node shared their witnesses, which lowers them.

### A dead node and 60,000 idle clients

The [main job](earlier-performance.md#the-main-job) runs at 48,000 ops/s on 12 machines with one node each, with `--warm-up 40` and a new cluster for each
run. In every other run, ap2's node is dead throughout, and each of the 12 generators has `--idle-clients 5000`, which is 5,000 for each node.

| | without | with both |
| --- | --- | --- |
| operations per CPU second | 13,599; 13,376; 13,593 | 13,739; 13,512; 13,758 |
| the same, in the minute before the outage | 16,645; 16,706; 16,559 | 17,607; 16,852; 17,385 |
| avoidable refusals in 8.7 million operations | 68; **616**; 1 | **6,453**; **6,647**; **8,807** |

Each pair kept 101% of the operations per CPU second; the target is 90%. The dead node uses no CPU time, which offsets some of the clients' cost. With one
node a site, it is also a third failed group during the outage. **The avoidable refusals miss their target.** All came within 13 s of the heal, while
five nodes restarted.

The second run with the dead node **failed its check**, because its script stopped the cluster while `bench` read the replicas' final
contents. Its operations had no violation, but those contents are unverified.

### Clients after a restart

The target is 30,000 TLS connections, back within 5 s of a restart. **Only 10,000 were run, and they miss it.** The machines allow a process 20,000
file descriptors, of which a node gives half to clients. For 30,000, allow it 60,000.

The node had four cores of an 8-core machine, and was killed three times. Its two peers and 10,000 Java client engines, which did not
rebind, had the other four. They reconnected as clients in use do; an [idle client](../docs/client.md#behavior-under-failure) takes up to 30 s.

| from the restart until | seconds |
| --- | --- |
| the node listens | 2.6; 2.4; 2.5 |
| all 10,000 have an answer to their hello | **6.6; 7.1; 6.9** |

### A home ten times as busy

120 nodes, one on each machine, are divided among the sites as [`placement --nodes 120`](../docs/topology.md#unequal-homes) advises for eu1 at weight 10. One
run of 30 s had 36,000 ops/s, 85% of them reads, on uniform keys of each session's own home with values of 4,000 B. The target is 1.25 times
the mean load, which `placement` defines as stored data and writes.

| a node's share, relative to the mean | lowest | highest |
| --- | --- | --- |
| bytes received, nearly all of them writes | 0.91 | 1.12 |
| reads | 0.28 | **3.32**, at eu1 |
| CPU time, which includes the machine's speed | 0.30 | **1.58** |
| CPU time, as the mean of a site's nodes | 0.87 | 1.15 |
