# The load generator

## Problem

The generator shares 32 cores with 12 nodes, must check every answer, and must not hide or add latency. The same code
has to run on a hundred machines with no shared files.

## Decisions

| question | options | choice |
| --- | --- | --- |
| threads | one for each 100,000 ops/s, or one for each site | one for each site, from 10,000 ops/s a thread. See below |
| idle sessions | a pool for each thread, or for each site | for each site. With a shared pool, the arrivals of a stalled site would move to healthy ones and the stall would not show |
| a backlog of arrivals | a queue, or a schedule that is computed | computed: the next arrival's time is the whole backlog, so overload costs no memory |
| live replicas, for budgets and refusals | the store's own view, or the workload's faults | the workload's. It is stricter: a restart counts against the store from the instant of the heal |
| time 0 on other machines | a wall-clock time, or a delay sent by the collector | the delay, so clocks need not agree |

The first version had as few threads as the rate seemed to need, on the guess that fewer threads batch more. But a client
belongs to a site, so its batches do not depend on the thread count. One thread with 12 sites has 144 connections, and at
100,000 ops/s about one system call for each request. On a busy host it fell behind, and the run collapsed to 13,000 ops/s. With
12 threads the same workload ran at 101,000 ops/s, 98% within the budget, on 2.7 generator cores. The host's load was lower in the second run,
so the gain is not the threads' alone.

On separate machines the generators used 7.4 cores for 810,000 ops/s and 14.3 for 1,620,000, with a tick of 10 ms.

## Comparing replicas under load

Digests never agree while writes are in flight, and a digest of the versions before a cutoff fails too, because a key may be
overwritten between two replicas' reads. So replicas are dumped, and each must have the newest version from before the
cutoff, or a newer one. Reading a million keys took 5 s on an idle cluster, which was first reported as convergence
time. Now a sample is polled, and the report has both the start and the end of the full comparison.

## Details: Options

| options | purpose |
| --- | --- |
| `--rate`, `--duration`, `--users`, `--workload-seed`, `--key-scale` | replace values of the workload |
| `--warm-up SECONDS` | load before time 0, checked but not measured; 20 s by default. An open loop reaches its rate after 60% of it |
| `--topology`, `--nodes-per-site`, `--no-wan-delay`, `--secure`, `--base-port` | the temporary cluster |
| `--heap`, `--storage-memory`, `--jvm-option`, `--cpus`, `--first-loop-cpu` | its nodes. Pin the generator by running `bench` under `taskset` |
| `--threads`, `--tick-us`, `--timeout-ms` | the generator's event loops, the interval of their batches, and the time limit of an operation |
| `--first-generator-cpu` | gives each load thread its own CPU, on which it polls. Its scheduling delay then does not count as latency, and nodes on the same host need not wake it |
| `--max-operations` | the operations that the client of one thread and site may have in progress, 65,536 by default. To refuse none while a site fails over, allow 3 s of its arrivals |
| `--idle-clients N` | real clients that this process keeps connected, spread over the sites in proportion to their nodes. They ping, follow the map and reconnect, but send no operation. About 500 start each second, before the preload |
| `--json`, `--html FILE` | the report as JSON, or as a self-contained page with charts |
| `--dry-run` | checks the options, the topology and the workload, and runs nothing |
| `--history FILE` | the history as [JSON Lines](../docs/history-format.md) |

## Details: What a run does

1. It writes every key, and waits until the frontier covers those writes.
2. It warms up and runs. An arrival goes to a random idle session of its site. Latency runs from the scheduled time, so
   it includes retries, the wait for an idle session and up to one tick (1 ms). An arrival that finds no idle session
   before its timeout is refused.
3. From the last heal, it compares the replicas while the load continues.
4. After the load it reads every key of every replica.
5. The [checker](../docs/history-format.md) judges all operations and the replicas' contents. Each value is derived from its
   key and its write, and a read is recorded with the version and the CRC-32C of what it returned. The checker has
   [one blind spot](../docs/history-format.md#rules): a chain through a "not found" that concurrent deletes can explain.

The history takes 40 bytes of native memory for each key that an operation touches, and the check about as much again.
With `-XX:+UseG1GC -Xmx16g`, a collector checked 279 million operations in 29 GB and 7 to 13 minutes.

## Details: Report

Percentiles have `count`, `p50`, `p99`, `p999` and `max`, accurate to 1%. An operation counts in the second of its outcome.

| field | meaning |
| --- | --- |
| `passed` | no violation, the replicas converged, `convergence_limit` is not `MISSED`, and every node could be read at the end |
| `violation_count` | causal violations, wrong values, lost acknowledged writes and divergent keys; `checks` has examples |
| `operations` | `ok`, `refused` and `indeterminate` after the client's retries, with `errors` by code. A chain adds its own reads and writes |
| `avoidable_refusals` | see below |
| `ops_per_second` | successful operations from time 0 to the end |
| `ops_per_server_cpu_second` | the same, divided by the user and system time of all node processes. That time includes restarts, visibility probes and the comparison of replicas under load |
| `latency_ms` | `local_read` (the session's current site has a live replica), `remote_read` and `write`; successes only |
| `within_budget_fraction` | the share of operations within the latency budget; a failure is a miss. `budget_misses` has the slow successes by type |
| `servable_within_budget_fraction` | the same, without the refusals that the guarantees require: those that are not [avoidable](../docs/benchmarking.md#avoidable-refusals) and, in the 3 s after a fault or a heal, those for which too few replicas were live. Any other failure in those seconds is a miss |
| `steady_seconds` | the same fraction without the five seconds after each fault and heal; the worst of the remaining seconds, and its fraction |
| `cached_read_fraction` | the share of reads that a client's [cache](../docs/hot-keys.md) answered without a node. They do not count in `ops_per_server_cpu_second` |
| `visibility_ms` | from a write's acknowledgment until a new session at another replica's site reads it or a newer version. Up to 100 writes a second are probed, every 3 ms at first |
| `visibility_excess_ms` | the part after the commit and the one-way delay from the origin to that site |
| `rebind_ms` | from a session's first request with its site down until its first success. A request that had too few live replicas does not start this time |
| `token_bytes` | the binary, unsigned token after one success in 16. Text is a third longer, and a signature adds 9 bytes |
| `convergence_s` | from the last heal, or from the end of a run with no fault, until the first comparison in which the replicas agreed; null after 180 s. `convergence_confirmed_s` is when it had ended, or the last node had taken its snapshot |
| `convergence_limit` | what the run proves about the 30 s of [promise P6](../docs/guarantees.md): `MET`, `MISSED` or `UNPROVED`; see [below](../docs/benchmarking.md#convergence). The last line of the text names any result but `MET` |
| `chains_observed` | chain readers that saw the second write. The others mostly saw a newer write of a popular key |
| `outage` | throughput, avoidable refusals, latency, visibility and token size in the seconds with an active fault |
| `checkout` | `stock`, `units_sold`, `units_left` and `units_sold_by_second`; `retried_errors` by code; `transaction_ms` with retries; `excess_ms`, the part beyond the three round trips, without faults; `pauses` of over 1 s with no reply |
| `resources` | CPU of nodes and generators, the generator's own delay, and bytes to peers and to disk for each key and value byte written. `steal_fraction` is the share of CPU time that the hypervisor withheld from the machine that prints the report |
| `resources.stored_bytes_per_logical_byte` | the disk space of all stores at the end, divided by the key and value bytes of all replicas. A value counts at its keyspace's mean size. Logs are not included |
| `resources.disk_reads_per_miss` | the data, index and filter blocks that gets read, for each get that missed a row cache. A get that was left to RocksDB counts as one more |
| `nodes` | CPU, memory, I/O and restarts of each node |
| `timeline` | for each second: `throughput`, `p99`, `p999`, `refusals`, `errors`, `avoidable_refusals`, `failed_reads`, `failed_writes`, `budget_misses` by type, the shares within the budget, the generator's lag (`start_delay_p99`, `start_delay_max`), and the nodes' CPU and memory |
| `timeline[].nodes` | misses, failures, `errors`, `error_examples` and `cpu_cores` of the 16 nodes with the most misses and failures. An operation counts at the node that answered, refused or timed out, and otherwise at `client` |

## Details: Latency budget

| operation | budget |
| --- | --- |
| read of a key with a live replica at the session's current site | 5 ms |
| other read; for a multi-get, that of its farthest key | the round trip to the nearest live replica + 10 ms |
| write | the round trip to the nearest live replica, plus its round trip to the nearest other, + 15 ms |

Round trips come from the topology, and liveness from the workload's faults. A node therefore counts as live from the
instant of its heal, although it needs several seconds to restart and catch up.

## Details: Avoidable refusals

Failures are judged from 3 s after each fault or heal. A write was avoidable if its reachable replicas spanned two
failure groups. A read was avoidable if a reachable replica held a version that the session's true causal past allows.
A session whose site is down is judged from the best connected site.

The count is an upper bound. Replicas are asked for a refused key about a second later, when they may hold more, and a
refusal for which they could not be asked counts as avoidable. So does any refusal under overload.

## Details: Load from several machines

- The collector's port has no authentication and no TLS. It is on loopback by default, accepts only measurements, and
  closes once all generators have joined. A generator with other parameters is rejected.
- Each generator takes an equal share of the preload and of the sessions, at as few sites as possible. One that would
  have a single site puts 1% of its sessions at a second, because chains, probes and roaming stay within a process.
- If a generator fails, the run fails. The generators' wall clocks need not agree.
- The collector injects partitions, clock skew and disk faults by administrative command, if the nodes were configured
  with `--emulate-faults`.
- For real crashes, give the collector `--external-faults --start-at UNIX_SECONDS`, and inject each fault yourself at
  that time plus its `at_s`. The start must leave time for the preload and the warm-up.

## Details: Timing each operation

```sh
bin/causalkv bench-operations --topology workloads/three-sites.yaml
```

This times get, multi-get, scan, put, batch put and delete through the public Java client, in about three minutes. Each
runs with values of 100 B, 1 KiB and 1 MiB, and with Zipf 0.99, Zipf 1.2 and uniform keys. A multi-get, a scan and a
batch have 10 keys.

| `api` | load |
| --- | --- |
| `sync` | one thread that calls the blocking method |
| `async` | a closed loop with up to 1,024 keys or 8 MiB in flight |
| `alone` | 1,000 small requests a second |
| `beside large` | the same, while that client also gets and puts the largest values, each 50 times a second |

Every operation has a new session. Every value that is read is verified against its key; causality is not checked.

## Details: Displaced sessions

`displaced_sessions: N` replays N additional sessions against the surviving sites. While a site is down, each of its
arrivals is the only request of a new session, until that site's share of N is used up. The sessions are generated one
at a time. Their tokens are synthetic and all different: session `n` has the frontier of `n` microseconds before the
first fault, and the explicit dependencies that a real session of its site had when the site went down. The report's
timeline has `replayed_sessions` beside the nodes' memory.

## Details: Bundled workloads

All but two have the 12 sites of `workloads/topology.yaml` in mind.

| file in `workloads/` | what it exercises |
| --- | --- |
| `main-job-cold.yaml` | the main job on JSON records that take 100 times the storage memory, with inserts |
| `marketplace.yaml` | the main job with no fault |
| `two-group-outage.yaml`, `two-group-partition.yaml` | both large groups crash, or are cut off, in one instant |
| `staggered-outage.yaml`, `staggered-partition.yaml` | the same, 5 s apart |
| `rolling-outage.yaml`, `rolling-partition.yaml` | four groups in turn, two at a time |
| `three-group-outage.yaml` | some keys have no replica left |
| `one-minute-outage.yaml`, `ten-minute-outage.yaml`, `one-hour-outage.yaml` | convergence after a long outage |
| `bulk-change-outage.yaml` | the changes of an outage of one hour, in 150 s |
| `overload-outage.yaml` | three times the capacity during an outage; `seven-sites.yaml` is a small topology for it |
| `rebind-storm.yaml` | 60 million displaced sessions |
| `full-rate-outage.yaml` | the main job at 4 million operations a second, with 61 million displaced sessions, for separate machines |
| `popular-listings.yaml` | 100 keys that are read a thousand times for each write, mostly from other sites, through an outage |
| `all-sites-power-loss.yaml` | every site loses power for 5 s |
| `checkout.yaml` | one stock counter sells out through its leader's crash and the two-group outage |
| `hot-key.yaml` | one key that all sites write |
| `node-failure.yaml` | one node fails at peak traffic; `three-regions.yaml` is a small topology for it |
| `routine-failures.yaml` | a dead and a slow node while both large groups reboot; `bin/bench-routine-failures` adds automatic replacement and Redis clients behind HAProxy |
| `scans-and-multi-gets.yaml` | snapshot reads through an outage |
| `demo.yaml` | what `causalkv demo` runs |
| `peer-comparison.yaml` | a closed loop on 1 KiB values; use `--topology workloads/three-sites.yaml` |
| `larger-than-memory.yaml` | the same on 12 GB. `bench` does not limit the page cache: start the nodes in a memory cgroup |
