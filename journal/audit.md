# The black-box audit

## Problem

The simulator and the benchmark were written together with the system, and neither runs the Redis protocol, topology
changes and random faults against real processes at once. The audit was written from the documents alone.

## Design

- **Vector clocks over sessions**, which the store does not use, so the check shares no assumption with it. Their cost
  grows with the session count, and one session does about 10 operations a second over the WAN. Independent cohorts of 26
  sessions give load and small clocks.
- **A write's clock excludes its own operation.** Otherwise reading one write of a batch, or a write after an indeterminate
  one, would demand writes that need not be visible. Reads and acknowledgments are recorded as observations instead.
- **Availability is judged in windows**, from 3 s after whole groups fail until the heal, from the map alone.
- The first search for a delete that explains a "not found" was quadratic on hot keys. It now stops, for each session, at
  the first delete in the causal past of a required write.

## Sensitivity

With the read guard disabled in the nodes, one `TWO_HALVES` episode gave 11 `STALE_READ` and 2 `FALSE_NOT_FOUND` in 6,900
reads. One `TWO_GROUPS_PAUSED` episode gave none in 9,200 Java reads: clients avoid lagging replicas by themselves, so
clean outages test the guard much less than partitions do.

## Runs

All ran on 12 cores that other jobs shared, at a load average of 50 to 230.

| seed | cluster | minutes | operations | result |
| --- | --- | --- | --- | --- |
| 1 | 12 sites, all scenarios | 31 | 5.2 million | no safety violation; 0 avoidable refusals in 230,245; 1 `NO_CONVERGENCE`; stopped by finding 2 in its last episode |
| 3 | 12 sites, 8 scenarios | 4 | 0.47 million | passed |
| 4 | 6 sites, no WAN delay | 6 | 0.80 million | passed |
| 5 | 6 sites, 2 nodes each | 8 | 0.76 million | 1 `NO_CONVERGENCE` |
| 6 | 12 sites; pauses, kills and clock skew; after fix 1 | 3 | 0.23 million | passed |

Both `NO_CONVERGENCE` results took 41 s, after 12 and 4 JVMs restarted at a load average of about 200. In the second, the
node that was examined took 6 s to start and 15 s more before it began to catch up, which then took 1 s. Starvation is the
likely cause, but it was not proved. The probe also asks the nodes in turn, which adds to the time on a saturated machine.

In run 1 the node that was never restarted after the first episode had:

| minute | 3 | 9 | 15 | 21 | 27 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| resident MiB | 364 | 409 | 414 | 422 | 424 | 426 |
| file handles | 203 | 190 | 203 | 218 | 220 | 210 |
| disk MiB | 73 | 68 | 70 | 69 | 70 | 69 |

The cluster grew from 12 to 14 nodes meanwhile. Memory still rose by about 0.5 MiB a minute at the end; a longer run would
show whether that stops.

## Findings

1. **A paused node set cluster time back, and clients refused valid tokens.** After a pause of 26 s, a node read its queued
   statuses as slow peer clocks. The samples live for three failure timeouts and a correction needed only two, so it
   moved back by 22 s. Clients took that time from it, and failed imports with the permanent `TOKEN_FROM_FUTURE`. Queueing
   only ever makes a peer look slow, so a step back that the node's own clock does not confirm now waits ten timeouts
   (`ClusterClockTest`). Echoing a timestamp would prove a sample fresh, and is the exact fix, but changes the wire format.
2. **A Raft leader that removed itself deadlocked its control thread.** Ratis reports such a leader as ready for 1.5 s more,
   holds the server's monitor meanwhile, and then waits for its client executor. The coordinator's next commit waited for
   that monitor on that executor, and `submitClientRequestAsync` blocks its caller. Ten minutes later a drain chose the
   node as a voter again: each step took 16 s, and the voters were never updated. The wrong first guess was a hang in our own
   `close`. A node now stops leading as soon as the configuration omits it (`ControlPlaneTest`).

3. **A local cluster could not restart a node.** Its ports were chosen from 20,000 to 32,767, which is inside the
   ephemeral range of some machines, so an outgoing connection took the port of a node that was down. It stopped three
   runs. `NodePorts` now reads the range.

## Three results of 41 s

`bin/audit --seed 7 --minutes 11` at c9eb7d7 failed with one `NO_CONVERGENCE` of 41 s after a power loss at all sites, the
third such figure. Every node had joined the frontier 15 s after the heal. The first guess was a busy disk, and the second a
10 s timeout after the 30 s deadline. Both were wrong: with a timer around each step of the probe, the failure appeared on an
idle 8-core virtual machine, with the same key in its message, and no request timed out.

Under load the probe needs two polls, one to fix the target versions and one to see them reached. It asked the 12 nodes in
turn, at 0.9 to 2.2 s each, so the first poll took 15 s and ended at the deadline. It then discarded that poll and began a
new comparison. A failure therefore always measured 30 s plus two or three slow polls: 33.8 s on 8 cores, 38.8 s on 3. The logs
of runs 1 and 5 are gone, so for them this is an inference.

The nodes answer slowly because 12 new JVMs saturate the machine. In a run with TLS no core was idle for about 30 s after the
heal: JIT compilers took 3.6 of the 8, the nodes' other threads 2.5, and the audit 0.7.

| probe | from a power loss at all sites to proven convergence, 12 nodes on 8 cores | with TLS |
| --- | --- | --- |
| nodes in turn | 33.8 s; then 25.7, 27.4 and 28.7 s, alternating with the next row | |
| all nodes at once, and a poll that ends late no longer counts | 15.8 s; then 19.1, 21.4 and 20.0 s | 32.2 and 31.3 s: failed |
| the same, with no lookups until all nodes are available | 19.5 s | 24.3, 22.1 and 21.2 s |

The last row also has later node code, so its gain is not the probe's alone. The machines differ too: the fastest took 10 to
11 s with either of the first two probes.

With 24 nodes on those 8 cores, of which the host stole a third when it was sampled, the second probe measured 40.3 s, and that miss is real. The
JVMs took up to 16 s to listen, peer handshakes then exceeded their 5 s timeout, and the last node joined the frontier after
33 s. P6 does not hold for a cold start on a quarter of a core per node. The later runs with two nodes per site used
six sites, which is a lighter test. The failing episode was repeated once at 275ff4f, after the catch-up and compiler fixes, with
24 nodes on 8 cores of a larger machine (`--seed 104 --minutes 2 --nodes-per-site 2 --scenarios all_sites_power_loss`). It
converged in 24.4 s. That cluster was new, so it had less log to replay.

## Memory

The resident memory of the node that is never restarted does keep rising by about 0.5 MiB a minute. Native memory tracking and
`/proc/PID/smaps` in run 106 show where, in MiB:

| minute | 2 | 8 | 20 | 26 | 38 | 44 | 56 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| resident | 340 | 357 | 368 | 436 | 448 | 452 | 466 |
| touched pages of the 256 MiB heap | 124 | 126 | 134 | 142 | 148 | 150 | 156 |
| live objects, after a forced collection | 9.6 | 9.9 | 10.5 | 15.8 | 15.3 | 16.3 | 17.4 |
| compiled code | 18 | 22 | 22 | 24 | 26 | 26 | 30 |
| `malloc`, which includes RocksDB and direct buffers | 70 | 74 | 75 | 109 | 113 | 113 | 113 |
| metaspace | 19 | 19 | 20 | 35 | 35 | 36 | 38 |

The steady part is the first touch of the old generation, which a local cluster does not touch at start as a production node
does, and then compiled code. Both are bounded. The step before minute 26 came with 15 MiB of classes and 22 MiB of direct
buffers, which fits the start of the Raft server; that was not confirmed. Live objects rose by 1.6 MiB in the next 30
minutes, while more classes were loaded, so a leak of up to 3 MiB an hour is not excluded. Run 101, with no forced collections,
had the same shape: after minute 10, `malloc` stayed at 111 MiB while the heap and the code added 20 MiB.

Run 601, at da3a580, sampled only `/proc/PID/smaps`. The node that was never restarted after the first episode had, in MiB:

| minute | 3 | 9 | 11 | 15 | 19 | 23 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| resident | 327 | 337 | 384 | 415 | 432 | 438 | 454 | 460 |
| touched pages of the heap | 124 | 126 | 130 | 136 | 142 | 146 | 146 | 150 |
| compiled code | 16 | 18 | 22 | 24 | 30 | 30 | 30 | 32 |
| mapped files, with the ahead-of-time cache | 74 | 74 | 75 | 75 | 75 | 75 | 75 | 75 |
| other native memory | 113 | 119 | 157 | 180 | 185 | 187 | 203 | 203 |

Other native memory grows mostly in steps, and their causes were not identified. Another node stayed at 192 to 194 MiB of it from
minute 9 until it was stopped at minute 16.

To separate a leak from first use, three nodes of da3a580 then ran `marketplace.yaml` for 18 minutes on `three-regions.yaml`, at
40,000 ops/s, with a touched heap of 512 MiB. Every 33 s one was cut off or paused for 8 s, and none restarted. The 44.6 million
operations had no violation. That run has no topology change, backup or Redis client, so it does not clear those of a leak.

| minute | 1 | 3 | 6 | 9 | 12 | 15 | 18 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| resident memory of the three, MiB | 2,368 | 2,377 | 2,427 | 2,442 | 2,449 | 2,450 | 2,450 |

## Separate machines, and backups

- **The audit is told a schedule** instead of driving the faults, so it needs no access to the machines. A real partition took
  up to 6 s to install, so a fault has three times. Each is a bound on the side that makes no check unsound: availability is
  judged only while the fault is certainly in force, and convergence counts from the earliest possible heal.
- **The first step of the fault injector writes the schedule** from its own start time, and starts the audit. Runs 503 and 604
  set `BEGIN` and `HEAL` 3 s early and `COMPLETE` 8 s late. In run 604 every step began on time and took at most 1 s.
- **A backup is recorded as one read of all keys.** The snapshot rule then checks its cut, with no rule of its own.

## Later runs

Each had an 8-core virtual machine to itself, except those on 13 machines. Those with no commit used main as it was
between 63974b9 and c8acfe8.

| seed | cluster | minutes | operations | slowest convergence | result |
| --- | --- | --- | --- | --- | --- |
| 101 | 12 sites | 24 | not recorded | | stopped by finding 3; no other violation |
| 102 | 12 sites, 2 nodes each | 1 | | | stopped by finding 3 |
| 103 | 12 sites, TLS | 15 | 2.6 million | 32.2 s | 1 `NO_CONVERGENCE`, above |
| 104 | 12 sites, 2 nodes each | 15 | 2.2 million | 40.3 s | 1 `NO_CONVERGENCE`, above |
| 105 | 13 machines, TLS | 8 | 1.3 million | 17.7 s | passed |
| 106 | 12 sites | 56 | 11.0 million | 14.1 s | passed |
| 107 | 12 sites; backups, rebalancing, two halves | 4 | 0.9 million | not recorded | passed |
| 109 | 6 sites, 2 nodes each | 14 | 4.8 million | 16.6 s | passed |
| 113 | 6 sites, TLS | 12 | 3.4 million | 11.3 s | passed |
| 114 | 12 sites | 18 | 3.7 million | 19.5 s | passed |
| 115 | 12 sites; disk faults and partitions | 18 | 3.2 million | 10.1 s | passed |
| 116, 117 | 12 sites | 7 each | 2.7 million | 14.3 s | passed |
| 201 | 12 sites, at c8acfe8 | 30 | 6.1 million | 9.6 s | passed; peak resident memory by third: 423, 467, 484 MiB |
| 202 | 6 sites, 2 nodes each, at c8acfe8 | 15 | 4.3 million | 12.3 s | passed |
| 203 | 12 sites, TLS, at c8acfe8 | 15 | 2.9 million | 19.6 s | passed |
| 204 | 13 machines, TLS, at c8acfe8 | 8 | 1.3 million | 17.3 s | passed |
| 301 | 12 sites, at cadbed0 | 30 | 6.0 million | 10.9 s | passed; peak resident memory by third: 443, 454, 464 MiB |
| 302 | 6 sites, 2 nodes each, at cadbed0 | 15 | 3.8 million | 16.8 s | passed |
| 303 | 12 sites, TLS, at cadbed0 | 15 | 2.6 million | 25.8 s | passed |
| 304 | 13 machines, TLS, at cadbed0 | 7 episodes | 1.3 million | 17.5 s | passed |
| 401, 402 | 12 sites, at 275ff4f; clock skew, pauses, flapping and overlapping faults, and 8 scenarios | 4 each | 1.4 million | 13.3 s | passed |
| 501 | 12 sites, ahead-of-time cache, at 9b0080b | 15 | 2.4 million | 15.3 s | passed |
| 502 | 6 sites, 2 nodes each, at 9b0080b | 15 | 3.7 million | 17.1 s | passed |
| 503 | 13 machines, TLS, ahead-of-time cache, at 9b0080b | 9 | 1.3 million | 19.4 s | passed |

The runs up to 204 did not find two bugs that some of them contained: a replica that accepted a backlog from an origin that had lost its
disk (`StreamGapTest`), and a transfer that spun after a map change (`RegressionTest`). Reading the code and the simulator found them.

Of the simulator's seeds 3,000,000 to 3,099,999 at cadbed0, 3,097,764 failed with `NO_CONVERGENCE`. A node that was
paused while it started took a cluster time that was 1 s slow. No majority of the wall clocks agreed, so it never corrected
that, and another node stayed unavailable. 275ff4f is the fix. The audit skews one site at a time, so it could not have found this.

## Results at da3a580

At commit da3a580, four runs broke no rule and had no avoidable refusal. Each was run once, on AMD EPYC virtual machines. A
fifth of the reads and writes used the Redis protocol.

| `bin/audit` with | machines | ahead-of-time cache | episodes | reads and writes | slowest convergence |
| --- | --- | --- | --- | --- | --- |
| `--seed 601 --minutes 30 --aot-cache` | one of 8 cores | yes | 72 | 5.1 million | 10.5 s |
| `--seed 602 --minutes 15 --topology audit/six-sites.yaml --nodes-per-site 2` | one of 8 cores | no | 29 | 3.8 million | 18.4 s |
| `--seed 603 --minutes 15 --secure` | one of 8 cores | no | 31 | 2.6 million | 19.1 s |
| `--seed 604 --address ... --secrets ... --schedule ...` | 12 of 2 cores, and one of 4 for the audit | yes | 8 | 1.3 million | 18.5 s |

The first three ran all 27 scenarios. The fourth ran for 9 minutes with TLS, emulated WAN delays and real faults. Two groups
lost power, were paused, and were cut off in both directions and in each one alone. The cluster was split in halves, and all
sites lost power twice, once during a partition. A power loss there drops the writes that were not fsynced. Its convergence
counts from 2.7 s before the actual heal.

| highest use of any node in the 30-minute run | first third | second | last |
| --- | --- | --- | --- |
| resident memory, MiB | 434 | 446 | 460 |
| file handles | 238 | 247 | 244 |
| disk, MiB | 106 | 104 | 109 |

File handles and disk use level off. **Resident memory is within the rule, but not flat:** it rose by 3% in each third. In the
second half, the oldest node gained 14 MiB of touched heap and 8 MiB of compiled code, which are both bounded, and 23 MiB of
other native memory, 16 of them in one step whose cause is not known. [Memory](#memory) breaks down this
run, and one of 56 minutes. With the heap touched at start, and only partitions and pauses as faults, three nodes grew by 1 MiB in
all from minute 12 to minute 18 of a run at 40,000 ops/s.

## Additions after 0.1.0

The record did not cover several new promises: the site session, missing volumes, damaged tables, replies before the decision is
logged, and availability with failed links or wrong clocks.

- **The site session** needed no rule of its own. A connection merges its site's vector clock when a command starts, and adds to
  it when the command ends.
- **A plain power loss hardly tests an unlogged decision.** The window is one log batch, and a follower has the write.
  `ORIGIN_POWER_LOSS` cuts the links between a shard's origins, stalls their disks half of the time, and wipes the only follower as
  they lose power. With nodes whose restart did not keep undecided writes in a gap, its first episode gave 32 `STALE_READ`, 37
  `FALSE_NOT_FOUND` and 1 `NO_CONVERGENCE`.
- **The log uses asynchronous I/O only while a node polls.** `causalkv_poll_interval_seconds` was positive in 37 of 200 samples of
  the default audit. On six sites it was in 222 of 334 with 18 cohorts, and in 947 of 1,127 with 24.
- **The probe had become weaker without any change to it.** The `available` of a ping came to mean only that a node reports. The
  probe now takes it from the status, which also requires resumed streams. Seeds up to 70105 had the weaker probe.

| seed | commit | cluster | episodes | reads and writes | had to succeed | slowest convergence | load average on 32 cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 70101 | b6ef9db | 12 sites, the 27 earlier scenarios | 37 | 2.9 million | 236,665 | 10.5 s | 64 to 191 |
| 70102 | b6ef9db | 6 sites, 18 cohorts, 6 new scenarios | 21 | 2.2 million | 253,247 | 13.0 s | 103 to 191 |
| 70104 | 493b136 | 6 sites, 2 nodes each, TLS, 33 scenarios | 36 | 4.0 million | 240,420 | 21.7 s | 63 to 203 |
| 70105 | da40cd8 | 12 sites; links, clocks and outages | 19 | 1.3 million | 411,826 | 6.7 s | 81 to 143 |
| 70106 | f0b5958 | 6 sites, 24 cohorts; disks and power losses | 29 | 4.4 million | 259,841 | 6.9 s | 20 to 59 |

All passed. Seed 70103 was the run with the altered nodes, and [verification](earlier-verification.md#the-audits-result) has the current ones.
Seeds 70201 to 70203 at 54ff4b9, and 70301 and 70302 at 3fa9016, also passed, with 16.4 million reads and writes.

No rule judges how fast a request fails. In run 70101, 46 of 667 single-key writes that had to fail took more than 250 ms: 37 up to
301 ms, and 9 indeterminate Redis writes up to 1.1 s. The share of the overload in that was not determined.

## The hot key cache, and a fault that only the Redis port had

With the cache's validity check disabled, one minute on six sites gave 5 wrong reads. The hot keys change too often to be cached.
With a writer and two readers of a rarely written key in each cohort it gave 210, so those sessions were added.

| seed | commit | cluster | result |
| --- | --- | --- | --- |
| 901 | a3f2989 | 6 machines, 4 power losses of all running nodes | 2 `PERMANENT_ERROR`; all 852,241 new keys read back |
| 80101 | ac35f63 | 6 sites | 64 `PERMANENT_ERROR` |
| 80102 | cd1bacc | 6 sites, 2 nodes each | 30 `PERMANENT_ERROR` |
| 80103 | 41254c1 | 6 sites, 4 scenarios | passed |

The three failures had one cause, which 6f1a4cf fixes. In an outage the client engine sent a read to all survivors at once. The node of a
Redis port can answer within the call that sends, so the next attempt belonged to a finished operation, and threw.

## Changes to tests and oracles from 4f07d97 to ca5c0a6

These changes made a check less strict.

| change | effect | outcome |
| --- | --- | --- |
| `snapshot_covers_stranded_write` counted as unavoidable | In 150 seeds of `SIMULTANEOUS_OUTAGE` from 56,000,000 it relabelled 28 of 29 avoidable refusals | It counts as avoidable, unless the true causal past of a result has the stranded write |
| no visibility check without a frontier, also in the outage scenarios | none in 300 seeds | reverted for those scenarios |
| a site grew in one change instead of five | hid the failure of seed 48000544 | reverted |
| `FrontierTrafficTest` without its workload | no bound on the lag under load | a further test bounds the mean, but not the maximum |
| an aborted attempt is no copy for the visibility check | exempts a write whose committed attempt is only at failed nodes | kept |
| `bench` times convergence by change digests, after a warm-up dump | The time omits class loading. For rows from before the fault it covers only watermarks and a sample | kept; not comparable with the times of 0.1.0 |

## Transactions, range files, backup chains and the feed

**Problem.** Only the simulator and the benchmark had checked these, and both were written with them.

**Design.** A general search for a linearization is exponential in the indeterminate requests, of which a run has hundreds. Each append
to the ledger therefore reads the whole state, counts itself and adds an entry. Every reply then names its index in the serial order, and a scan
or a backup must have exactly as many entries as its count. Receipts are repeated by new sessions at other sites. Rebuilds run at a copy rate of 1 MB/s
over 24 MB of filler, so that the faults hit them. The filler itself is not checked.

| promise | check |
| --- | --- |
| transactions are linearizable and atomic; `WATCH`, conditions and scripts guard them; a receipt or an indeterminate request takes effect once | the ledger |
| one winner of a put-if-absent; a transaction sees every acknowledged plain write | claims, and a counter that plain puts raise |
| P1 to P6 through rebuilds, moves and laggards | the earlier rules, in the scenarios `INTERRUPTED_*`, `LAGGARD` and `NODE_CHURN` |
| a backup is a causal cut with every earlier acknowledged write, also with a node down and after a restore | `BACKUP_CHAIN` |
| the feed has no gap and never goes back in a session; a listing has each partition once | `feed.py` |
| a late Redis write loses to later puts and deletes | `delayed_writes.py` |
| after an accepted loss no deleted key returns, and old sessions get `DATA_LOST` | `lost_shard.py` |
| batches are atomic; expiry is never early or undone | `bin/audit batches` |

**Sensitivity.** Nodes that ignored one receipt in eight and whose voters reported no unseen write gave 73 `NOT_LINEARIZABLE` in a run of `NODE_CHURN`. One of them was
an increment that missed an earlier write, so that safeguard is barely exercised. In `delayed_writes.py`, plain connections through the proxy overwrote 39 of 48 later writes.

### Runs

All passed. They shared 32 cores with other jobs, at a load average of up to 155. Only 31007 had a quiet machine.
No run had an avoidable refusal, but no rule judges the availability or the latency of transactions: they must only succeed within 30 s after each recovery.

| seed | code | sites | scenarios | episodes | plain reads and writes | replies on the ledger's partitions | indeterminate transactions | slowest convergence |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16201 | e350fec3 | 12 | the 36 earlier ones, `--minutes 3.2 --cohorts 8`; it once had false `DATA_LOST` replies | 7 | 452,262 | | | 12.2 s |
| 31001 | after 6197676a | 5 | churn, wipe, rollback, power loss, replacement | 5 | 98,707 | 16,997 | 254 | 9.7 s |
| 31002 | the same | 5 | interrupted wipe, rollback and move; 3 backups | 4 | 293,656 | 14,835 | 81 | 1.0 s |
| 31003 | the same | 5 | 17 kinds, with damaged logs and tables, missing volumes and laggards | 24 | 384,881 | 64,557 | 1,764 | 16.1 s |
| 31005 | after 7024ca92 | 5 | power losses and rebuilds; with scripts | 3 | 56,245 | 8,418 | 156 | 7.4 s |
| 31006 | the same | 5 | a chain of 9 backups and 3 restores, between moves, rollbacks and damaged tables | 16 | 650,292 | 30,112 | 440 | 5.4 s |
| 31007 | f6356430 | 6 | power loss and partition of two groups, laggards | 7 | 193,517 | 7,154 | 129 | 5.3 s |
| 31008 | 20c297ca | 5 | 9 kinds, with 3 backups and a restore; on 4 cores | 9 | 198,543 | 25,603 | 427 | 8.9 s |

The new scenarios change the shuffle, so seed 16201 now needs `--scenarios` with the first 36. `bin/audit batches` passed at f6356430, with 70,650 successful calls under six faults.

### Findings

| finding | cause | outcome |
| --- | --- | --- |
| A `SETNX` or `HSETNX` without a reply brought a key back after an acknowledged `DEL`, every time, also with `SESSION RUN AT` | writing an absent item did not count as overwriting | fixed in 2a3346ba |
| An abandoned plain write replaced the result of a later acknowledged `INCR`, in 4 of 28 cases at a paused node | a result keeps its base's timestamp | fixed by [a check before a late write](redis-contact-time.md#results-of-transactions) |
| After `DEL` the feed delivered the delete of an internal field that is not UTF-8, which stopped a consumer that decodes text | its filter knew two of the three reserved sort keys | fixed in bcba7244 |
| After an accepted loss, an old session's transaction ran on the older value, and only then failed with `DATA_LOST`. Each retry ran again | only the client compared the session's start, after the reply | fixed in 7024ca92 |

Each script passed after its fix, and again at 20c297ca. A gap that `feed.py` first reported was its own deadline of 90 s for a consumer of three changes a page.

Not checked on node processes here: backups with two replicas of a shard down, S3, pruning, the expiry of feed cursors, and the feed through Java.

### Changes to tests and oracles after 5a0465d1

| change | verdict |
| --- | --- |
| `TransactionRefusals`: a half-open connection | too wide: it matched the key, and so other requests. Narrowed in 820487dc |
| the same: all survivors behind the frontier | too wide: any error code. Narrowed in 820487dc, and then removed, since it was still weaker than before. Such a refusal fails its seed again |
| the same: `WRITE_ABORTED` for full buffers, and the lost period of an image; `UnverifiedRestarts` | weaker, for a true reason. Both need lowered limits or a restored image |
| `TransactionChecker`: no version floor from an indeterminate write | weaker, as the guarantees are. The page of errors promised more, and was corrected |
| `CutChecker` omits keys with an accepted loss | true reason, but it omits the whole key |
| `FeedUsers` accepts an expiry after a step of cluster time | stricter for short retentions, and exact for long ones |
| `PurgeChecker` | stricter than its earlier exemption |
| `ConvergenceProbe` | a smaller preliminary sample; the digests are unchanged |
| `ShardLossTest`, `FalseLossTest`, `ClusterSnapshotTest`, `RespCommandsTest`, `ScanBoundsTest`, `PeerConnectionTest`, `LocalClusterTest`, `BackupTest`, `DistantHashTest`, `TransactionTest`, `node-redis.mjs` | as strict: a changed setup, or a result that the product now defines differently |
| `MissingVolumesTest`, `RemovedNodeRangeTest`, `UnloggedCommitTest`, `UndetectedImageTest` (all earlier) | as strict |
| `NodeReplacementTest` (earlier) | same assertions, but the simultaneous failure now waits for an operator, which another test asserts |

These verdicts come from reading the changes. No replaced test was run against a broken product.

## Details: The audit

```sh
bin/audit --seed 1 --minutes 30 --aot-cache
bin/audit --seed 2 --minutes 5 --scenarios wipe,disk_rollback --topology testing/audit/six-sites.yaml --nodes-per-site 2
bin/audit --seed 3 --minutes 15 --secure   # TLS on every port, and signed tokens
```

It starts the reference topology on this machine and runs 348 sessions in 12 cohorts. Each cohort has its own 1,024 keys,
of which 24 are hot. A session puts, deletes, gets, scans, multi-gets and writes batches; follows another session's causal
chain backwards; hands its token to others, who may use it many faults later; and moves
between sites, and between the Java API and the Redis protocol. Each cohort also has four Redis connections without a token at one
site. They reconnect to any of its nodes, and are checked as one session. Two more sessions keep a rarely written key in the
[hot key cache](../docs/hot-keys.md), and come to depend on each change of it before the cache is refreshed.

Meanwhile the seed shuffles 43 scenarios, which `--help` lists: every [fault action](../docs/command-line.md#faults), outages of
two groups, three groups and all sites, flapping, overlapping and rolling faults, random failed links, missing volumes, damaged tables, a power loss of origins
whose second copies are wiped, laggards, backups, and rebuilds and topology changes that faults
interrupt. A round of all of them takes about half an hour. After each heal the audit compares the replicas under load, and then reads
every key with new sessions. The seed fixes the choices but not the timing, so a run does not repeat exactly.

With `--aot-cache` the audit first creates the [ahead-of-time cache](../docs/deployment.md#faster-starts). Only a node that a topology
command starts runs without it.

The exit status is 0 if no rule is broken. The directory that it prints holds the history, `violations.txt`,
`resources.csv` and the nodes' logs; delete it afterwards. Give the audit 8 idle cores for 12 nodes, and more for more nodes
or TLS: the rules with a time limit fail on a saturated machine, first when all JVMs restart at once.

## Details: Batches and expiry

```sh
bin/audit batches --cluster /tmp/kv -- bash faults.sh
```

This runs Java, `SESSION RUN` and tokenless clients on an unused local cluster until the script, which injects and heals faults, ends. After 30 s it reads
every key from every site. It fails on a partial batch, an early or undone expiry, a stale read, a lost write or divergence. It records refusals, but does not judge them.

## Details: Rules

| rule | broken if | time limit |
| --- | --- | --- |
| `UNKNOWN_VALUE` | a read returns bytes that no earlier put wrote under that key, or one put has two versions | |
| `REJECTED_WRITE_APPEARED` | a read returns a rejected write | |
| `STALE_READ` | a write in the reader's causal past supersedes the result, by causal order or by version | |
| `FALSE_NOT_FOUND` | a key is absent, and no delete can supersede the puts in the reader's causal past | |
| `VERSION_ORDER` | a write has a lower version than one in its causal past | |
| `NOT_LINEARIZABLE` | the transactions, reads and backups of a partition fit no serial order: a lost or repeated effect, a partial batch, or a second winner | |
| `WEAK_ACKNOWLEDGMENT` | a write is acknowledged with one replica up, a transaction writes with two down, or two replicas share a failure group | |
| `PERMANENT_ERROR` | a valid request or token gets a permanent error | |
| `UNEXPECTED_EXIT` | a node exits without a fault that stops it; its heap is 256 MiB | |
| `WRITE_NOT_VISIBLE` | any session misses an acknowledged write; in an outage, one that was made during it | 3 s after the acknowledgment; none for a backup |
| `AVOIDABLE_READ_REFUSAL` | a read fails although a replica is up. Exempt are partitions that were written as one of their replicas failed, or while each live one was down | from 3 s after the fault |
| `AVOIDABLE_WRITE_REFUSAL` | a write fails although two replicas are up | from 3 s after the fault |
| `AVOIDABLE_TRANSACTION_REFUSAL` | a transaction fails although at most one of its replicas has been down in the episode. Exempt are indeterminate ones beside a failed link, Redis sessions in an outage, and scripts that time out on a contended key | from 3 s after the fault |
| `NO_CONVERGENCE` | replicas differ, or a node is not available | a poll of all nodes must prove it within 30 s of the heal, restart included |
| `RESOURCE_GROWTH` | in a run of 15 minutes or more, the highest memory, handle count or disk use of any node in the last third is 25% above the earlier peak | |

The two refusal rules together permit 1 in 100,000 operations. They and `WRITE_NOT_VISIBLE` apply while all sites are up or
up to two groups are down, in any order, and also with wrong clocks, failed links and failed disks. They do not apply to two live
halves, to the rebuild of a disk, or to topology changes. A restarted node counts as up after 3 s. Other refusals are counted by whether
they took over 250 ms. Redis replies have no versions, so the order of two concurrent
Redis writes is checked only if Java sessions have read both.

`AuditTest` runs one episode of each mode in CI, and shows that corrupting its record is detected. `CheckerTest` has a minimal history
for each rule that is judged from the record.

## Details: What the audit does not show

- **Rare races.** The simulator tries far more orders of events.
- **A torn 4 KiB block.** Only `power_loss.py` loses unflushed blocks; an emulated power loss keeps whatever the log has submitted to the kernel.
- **An idle cluster, several users, and data larger than memory.** The audit has none of them.
- **Slow leaks.** `RESOURCE_GROWTH` needs runs of 15 minutes or more.

## Power losses, S3, expiry and the availability of transactions

**Problem.** No run had lost an unflushed block, so nothing on node processes would have noticed a missing `O_DSYNC`. S3, pruning, the
expiry of feed cursors, the Python package under faults, and whether a transaction must succeed were not judged either.

| promise | check |
| --- | --- |
| P1 on a disk with a volatile cache | `power_loss.py`: each data and state directory is ext4 or XFS on a loop device, whose image reverts unflushed blocks at the cut. In half of the episodes the third replica is cut off first and one of the other two disks is replaced, so one disk must have every write |
| a backup is a causal cut with all earlier writes, and keeps expiries | `backups.py`: each session writes its own keys in one chain, so a cut must equal a prefix of every chain, and be closed under the reads between chains. Two replicas down, a killed command, two commands, a stalled store, a move, a concurrent prune, purged tombstones |
| a transaction needs all replicas but one, and no more | `TransactionOutcomeChecker` |
| a lock with an expiry has one holder; the reply to `PERSIST` is final | `expiry.py` |
| a feed cursor gets every delete or `FEED_EXPIRED` | the same. A reboot of all nodes with clocks ahead lets 45 and 150 minutes pass |
| the Python package repeats a write exactly once, and finds a live site | `failover.py` |

The first power cuts came after `SIGKILL`, and three of four reverted no block: the kernel had finished the writes meanwhile. The cut now comes at a flush.

`TransactionOutcomeChecker` first failed 21 of 3,916 transactions (seed 41002, 48 sessions). All were Lua scripts on the hottest partitions that ended after 5 s with
`SNAPSHOT_CONTENDED`, which the Redis page states. They are now counted and not judged. A script has no priority over other writes, so it can starve.

### Planted faults

| change to a copy of the product | result |
| --- | --- |
| the log is opened without `O_DSYNC` | `power_loss.py`: the first cut reverted 10,641 blocks, and the shard was lost |
| a backup omits 1 tombstone in 50 | `backups.py`: a cut was no prefix, also after pruning and in the restored cluster |
| a transaction sets an expiry 1.3 s early | `expiry.py`: 98 pairs of holders |
| a cursor never expires | `expiry.py`: 24 reads missed deletes. So the script does reach their purge |
| the Python package sends no time, and repeats every command | `failover.py`: 46 keys had a wrong value |
| a read expires a value 0.9 s early | an invariant stopped the nodes. The scripts now report that too |

### Findings

| finding | outcome |
| --- | --- |
| With two of four replicas down, a delayed `SESSION RUN AT` replaced the result of a later `INCR` in 25 of 25 keys, where the Redis page promised `VERSION_EXPIRED` | Fixed in d4032bf7 by a plain read: 40 of 40 were then refused. A result that the survivors cannot show is still replaced, as the guarantees allow and the page now says |
| With failed links, 4 of 4,020 transactions were indeterminate, each sent 4 to 5 s after the link from its Redis node to a replica had failed (seed 41005) | A known issue again: the ping of a0e6df7e covers only a node that has left the live set. The same run had no refusal in 208,931 plain operations, now that the rules expect forwarding |

### The guarantees, compared with 448517e1

P1 to P6 have the same text, except that P6 no longer links to the conditions of its measurement.

| change | verdict |
| --- | --- |
| dropped: `writeBatch` is not atomic; a lower version after the loss of all hosts that knew the time; suspended machines and clock rates, below level 5 | still true, and restored |
| dropped: stale reads beside a node of c407f588 | right: no rolling upgrade from it is supported |
| an unanswered Redis write, an accepted loss, two lost disks beside a cut-off replica, and new failure groups were open bugs, and are now limits | **weaker as promises.** The behaviour is the same or better, and each is still stated |
| new: a node that needs over 1 s to acknowledge counts as down; the clone of a container; 256 skipped ranges | **weaker than the earlier text.** In a container, 448517e1 refused the clone's read, and the plain restart's too |

[The three cases of the fault model](host-state.md) that stay: the first two cannot be fixed without refusing or delaying what P3 requires, so they are trades.
The third is not shown to be impossible. A hull of the evicted ranges could block the compaction of a token, and leave the decision to the shard's replicas.

### Changes to tests and oracles after 448517e1

These verdicts come from reading the changes.

| change | verdict |
| --- | --- |
| `RedisDriver` | as strict: the same timeout has moved |
| `JsonLinesReader` | as strict for format 1. In format 2, which 448517e1 refused, it drops from the causal check each key on which a concurrent put has superseded a result, and **does not report that**. No command writes format 2 |
| `CheckedSession` | as strict for the earlier operations. A feed's change is not checked against a causal past whose newest write of that key was given up by an operator; refusals of feeds and listings are counted, not judged |
| `ReadChecker` | as strict without expiry. An absence needs an expiry that a node has reached, and a purge; it adds `EARLY_EXPIRY` and the return of an expired value |
| `WriteLedger` | stricter: expiries, whole batches, results on two nodes. It accepts a merge's tombstone only over a purged write |
| `DiskLosses`, `FrontierAdversary` | as strict: the same shards may be accepted, through the operator's real steps |
| `TopologyChanger` | as strict: automatic replacement is a new scenario, in which nothing is forced |
| `client_with_netty_4_1`, replaced by `testing/libraries/run` | stricter: the published jar in Spring Boot 3.5 with both native libraries, through an outage, in CI. The unshaded jar still needs Netty 4.2, as documented |
| `TransactionRefusals`: a reboot while another member is down (0fca1a7b) | weaker, for a stated limit. Like the clause beside it, it accepts any error code |
| the same, without the half-open connection and the survivors behind the frontier; `ForcedRemovalTest`; `delayed_writes.py`; `LaggardTest` | stricter |
| `PurgeChecker` skips a node that has left the shard; `WriteLedger` accepts a merge's tombstone over a purged expired put (af899f01) | weaker, for true reasons. The first write is still checked at each member that logs it |
| `RequestForwardingTest` for an expected failure; `testing/containers/run`; a reboot in `promise_overtakes_published_gap` | stricter |
| `second_disk_loss` with twice the keys and a limited copy rate | as strict: the rebuild had become too fast for the second fault to hit it |
| `PendingImportDeletionTest` asserts a fence in place of a duration | as strict, unless the node has counted a fence before the kill |

## The final audit

**No lost write, wrong answer or crash. Two of the six runs of `bin/audit` failed, both on refusals.** Neither was repeated or fixed.
The last change of the product, 552387ba, differs from 1c63d000 only in two JSON field names. Up to eight clusters shared 22 cores with other jobs, at a load average of 10 to 80.
Together the runs began all 43 scenarios, and had 1,653,171 plain operations and 72,915 replies on the ledger's partitions.

| seed | code | sites | scenarios | plain operations | had to succeed: plain, transactions | slowest convergence | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 44001 | 1c63d000 | 5 | 16: disks, clocks, links, overlapping faults | 499,467 | 95,515; 2,941 | 9.4 s | passed |
| 44002 | 1c63d000 | 6, with TLS | 13: outages, rebuilds, damage, laggards | 400,462 | 73,074; 2,107 | 14.1 s | **2 `AVOIDABLE_READ_REFUSAL`** |
| 44009 | 1c63d000 | 5 | a drain, a dead node, a backup, a chain of backups | 269,205 | 11,408; 282 | 1.4 s | **stopped: a backup failed** |
| 44010, 44011 | 552387ba | 5 | the 7 that 44009 did not reach: topology changes and rollbacks | 411,801 | 4,304; 22 | 0.7 s | passed |
| 44012 | 552387ba | 6 | the 3 that 44002 did not reach: two groups killed or paused, two halves | 72,236 | 5,814; 325 | 3.9 s | passed |

- **44002.** In `ROLLING_OUTAGE`, eu1 resumed 0.25 s before a group was paused, while ap1 was cut off. About 4 s later it refused two reads of one partition with `REPLICA_BEHIND`, for the stream of ap1.
  The guarantees state a limit for overlapping outages, but the rule's exemption for it did not match. The cause was not traced.
- **44009.** In `BACKUP_CHAIN`, node 0 was wiped 1 s after node 5 had started from a power loss. `backup create` exited with status 1 after 60 s: "stored values may depend on writes of node 5 that the reachable replicas of shard 6 lack".
  Only node 0 was down. Probably node 5 could not close its restart gap without it; that was not confirmed. The chain's restore did not run.

All scripts passed at 1c63d000:

| script | seed | extent |
| --- | --- | --- |
| `power_loss.py` | 44003 (ext4), 44004 (XFS) | 10 power losses, 717 reverted blocks, 249,026 acknowledged writes |
| `backups.py` | 44006 | 11 backups to S3 under 9 kinds of faults, pruning and a restore; 100,146 writes |
| `expiry.py` | 44007 | 1,114 races with an expiry, 1,568 pairs of lock holders, 108 reads of an old cursor |
| `failover.py` | 44005 | 11,772 puts, of which none failed, and 5,511 increments |
| `feed.py` | 44008 | 24,253 changes and 34 listings |
| `delayed_writes.py`, `lost_shard.py old-volume 130`, `bin/audit batches` | | the last with 76,228 successful calls |

**Not judged:** the 12 sites of the reference topology, several nodes at a site from the start, and separate machines; the Node package, the web middleware and the feed through Java under faults;
images, clones and memory snapshots; rolling upgrades; latency; leaks; data larger than memory; a torn 4 KiB block; any S3 server but SeaweedFS.

## The audit of 0.5.0

`bin/audit --seed 50001 --minutes 12 --aot-cache` ran once at 95087ce6, on the reference topology and a host with a load average of 20 to 40. It reached 25 scenarios, with 2,931,895 plain reads and writes and 41,686 transactions.
It had no lost write, wrong answer or crash, and the slowest convergence took 7.6 s. **It failed on refusals,** which were matched to known issues by their messages, and not traced.

| scenario | violations | known issue |
| --- | --- | --- |
| `ROLLING_OUTAGE`: one group returned from a power loss while another was down, and a further site then paused | 32 writes and 12 reads without a token | [a rebooted site](bugs/rebooted_site_refuses_session.md) |
| `WIPE`, within a minute of a rolled-back disk and a power loss at two other sites | one read with `DATA_LOST` | [a refusal without a loss](bugs/l2_image_and_wipe.md#refusals-without-a-loss) |

Independent testers (models) also checked histories of their own under faults, without a violation: 1.76 million operations at 354e3515, and five runs with 516,000 at cb9486c9 to 95087ce6, three of them on 12 sites.
One ran 55 minutes of mixed load with no leak of heap, threads or descriptors. A rolling upgrade from 0.4.0 under load and random faults passed at 7946059e.
