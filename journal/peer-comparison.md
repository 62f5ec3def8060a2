# Measuring the peers

## Problem

The ratio to Cassandra must come from one run, because this class of machine changes speed by 30% within minutes. In
the first full run (commit fec0b03, 32-core AMD EPYC virtual machine, nothing else running), all three systems were
faster in the second round, while the ratio moved less:

| operations per CPU second | round 1 | round 2 |
| --- | --- | --- |
| Cassandra | 5,637 | 6,541 |
| MongoDB | 1,430 | 2,259 |
| causalkv | 119,745 | 164,968 |
| causalkv / Cassandra | 21.2 | 25.2 |

So the report divides figures of the same round, and gives the range of those ratios.

## Choices

- **Suspend the peers between rounds.** A new Cassandra cluster needs 50 s to start, 45 s to load and 40 s to reach its
  rate (9,448, 14,722, 21,588, then 31,284 ops/s in intervals of 10 s). Three of those would double the run. SIGSTOP keeps
  the compiled code and also stops compaction from using the cores of the next system. Drivers do not survive it, so each
  round connects again, and MongoDB's first write waits for a possible election.
- **Start causalkv anew each round.** `bench` loads its own keys so that it knows every version, and the measurement is
  then the command that users run. It costs causalkv a fixed, shorter warm-up, and spares it the previous rounds'
  compaction debt; `--large-data` is the measurement with compaction in steady state.
- **Fewer requests in flight for the peers.** The workload has 20,000 sessions. The peers get 512 and 256, which keep their
  cores busy at a tenth of a second of queueing or less for reads.
- **One cgroup for a system's three sites.** They hold the same data and get the same load. Processes are moved into it
  after they start, and the memory that they already hold is deducted from the limit.

## Release 0.4.0

```sh
bin/compare-peers --systems cassandra,causalkv --rounds 1 --duration 10 --key-scale 0.2 --max-warm-up 80 --site-memory 8192
```

The run had to fit in five minutes on 8 cores of a Xeon virtual machine, whose other cores and disk were busy. It precedes the [short scheduler slices](heal.md#scheduler-slices).
[The manual](../docs/peer-comparison.md#results) has the figures; no operation failed, and there was no violation.

Cassandra had not reached a flat rate: it went from 39,864 ops/s in the last interval of its warm-up to 53,723 in the round. The ratio of 2.7 is therefore probably too high.
With two cores, causalkv's generator has one thread, which was saturated while the nodes used 2.1 of their 6 cores.

## Details: Method

Three sites with no WAN delay each hold every key. A site gets two of the first six CPUs that the command may use
(choose them with `taskset`), and the load generator gets the others. Keys, values and the mix come from
`workloads/peer-comparison.yaml`, through the generators of `bench`. CPU time is the user and system time of all server
processes.

| | Cassandra 5.0.9 | MongoDB 8.3.7 | causalkv |
| --- | --- | --- | --- |
| processes per site | 1 | 1 | 2 |
| a write is fsynced at | 2 sites: `QUORUM`, `commitlog_sync: batch` | 2 sites: `w=majority`, `journal=true` | 2 sites |
| reads | `ONE`: not causal | nearest member, `majority`, causal sessions | causal |
| requests in flight | 512 | 256 | the workload's `users`; 2,000 with `--large-data` |
| warm-up | until flat | until flat | 20 s |
| between rounds | suspended | suspended | a new cluster each time |
| answers checked | value intact | value intact | the whole history |

A peer is warm when three intervals of 10 s are at most 3% faster than the three before them. Cassandra runs with trie
memtables, the BTI format, unified compaction, jemalloc and huge pages. Compression is off everywhere, because the
values are incompressible.

A round measures each system in a closed loop, where latency is mostly queueing. It then measures causalkv in an open
loop at the rate that Cassandra reached in that round: compare the row `causalkv_at_cassandra_rate` with Cassandra's for
latency.

## Details: Data larger than memory

`--large-data` puts each system's servers in a memory cgroup, which also limits their page cache, and scales the key
count until each site's values take four times its memory. The systems run one after the other, so that the disk holds
one system's data at a time. With cgroup v1 the command must run as root. With cgroup v2, give it a writable cgroup that
delegates the memory controller with `--cgroup-parent`; that path is untested.

The disk needs about 1.6 times the three sites' data. For a small disk, lower
`--site-memory` to 1024 with `--nodes-per-site 1`, and set `--peer-site-memory 2048`, because Cassandra does not run in
1 GiB. The peers then have twice causalkv's memory for the same data.

## Details: Conditional writes

`--conditional-writes` compares transactions with Cassandra's lightweight ones (Paxos v2, `SERIAL`, committed at `ANY`). Only applied writes count.
Each system runs each load with the best of 1 to 2,048 sessions. Two winners of one compare-and-set are a violation.

| load | operation |
| --- | --- |
| `hot_key` | write one key, unless a second item of its partition closes it |
| `hot_key_cas`, `spread_keys_cas` | increment one key, or one of 100,000, by compare-and-set |

## Details: Options

| option | default | with `--large-data` |
| --- | --- | --- |
| `--systems` | `cassandra,mongodb,causalkv` | |
| `--rounds` | 3 | 1 |
| `--duration` (seconds a round) | 20 | 600 |
| `--site-memory` (MiB) | 16384, not enforced | 2048 |
| `--data-parent` (on the disk to measure) | `build` | |
| `--json` | every round's figures, as one document | |

`--help` lists the others, such as `--secure` for causalkv with TLS, and the peers' session counts.
