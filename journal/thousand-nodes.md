# Routine failures on a thousand nodes

## Problem

In a cluster of 1,000 nodes some are always dead or slow. The [earlier runs](scale.md#1008-nodes-on-120-machines) of that size only stalled nodes, and had
only Java clients with plain reads and writes. Reboots, the site session, transactions, the change feed and backups had run on at most 36 nodes.

`benchmarks/large-cluster/run` does all of that at once. From second 0, 1% of the nodes are dead, and half as many (at least two) take 900 ms for each disk write.
Both large groups lose power at second 30. `power-na` returns at 55; `fiber-eu`, the dead and the slow nodes return at 115. A returning node has lost its evidence that
the machine kept running, so it recovers as after a reboot.

## One machine

96 processes on 24 cores that other work shared, at a load average of up to 110; 6,000 ops/s, one run, near a8771dae.

| | |
| --- | --- |
| violations in 1.03 million operations | 0 |
| convergence proved after | 16.4 s |
| avoidable refusals | **712**, all but one within 18 s of a heal |
| backups that succeeded | all 8; the first took 45 s, because the outage began during it |

The script's first check of the Redis writes was wrong: it read them in another site's session 0.1 s after the last one, and reported three as missing. It now waits 3 s.

A later check of the script at ad70787b had 36 nodes and 1,500 ops/s, at a load average of up to 125. It had no violation, but **11,739 avoidable refusals** in 257,000 operations, and convergence was proved after **55 s**.
Refusals began before the outage. The nodes now share one scheduling group, which gets a small share of an overloaded host; that is the probable cause.
At 552387ba and a load average of about 10, one run of that size had no violation and no avoidable refusal, proved convergence after 2.8 s, and completed a backup during the faults.

## The question that one machine leaves

A node takes 0.14 cores and 550 MB here, so the machine cannot hold 1,008, and 24 JVMs that start at once starve the survivors. The simulator has no CPU time, no sockets and no start of a JVM.

**On 1,008 node processes, about eight to a machine, does the run have no violation, at most 1 avoidable refusal in 100,000, and convergence proved in 30 s, and does a backup succeed meanwhile?**

Machines of two cores were saturated by eight nodes and their tunnel, so these have four: 120 for the nodes, and eight for the clients and the object store. A rehearsal on a few machines comes first.

## What grew with the node count

### A cap for each rebooted node

The first seed of `simulate --scenario ROUTINE_FAILURES --nodes 1008` failed one second after the first heal, with a token of 4,635 bytes. While F is inside an origin's gap,
`lowerFrontier` keeps that origin at the gap's `maxLimit`, which is its last position before the power loss. Those differ by microseconds, so 234 nodes had a cap each, and
the operand of a merged token had them again. With 24 rebooted nodes nobody had noticed.

| option | why not |
| --- | --- |
| keep the origin's previous limit | A restarted node has none, and would still get 234 caps |
| merge caps within 0.5 s, as an aggregator does | The result depends on which gaps a node knows, so the union of successive frontiers has many caps again |
| **round down to 0.5 s, if more than eight origins are affected** | chosen. With fewer, nothing changes |

The same seed then passed (114 simulated seconds in 13 minutes), with tokens of at most 1,095 bytes and 197 at p99. It also passes at ad70787b. By reasoning, one case got worse: if over eight nodes fail again
within a second of opening their gaps, the frontiers of the others can differ by up to 0.5 s for those origins until they return.

### The holds of returning laggards

In run 1 below, the frontier's timestamp stood still from about second 68 to 81.5, and Redis writes without a token timed out at all sites. Some 150 nodes had become laggards on saturated machines.
Each holds the timestamp for up to 1.5 s when it returns, and the logs show returns in every such interval until second 80.0. A node that had been isolated after the
timestamp stopped could not rejoin either, so it used its whole hold. A hold now stays within 1.5 s of the present.

Two attempts to reproduce this failed: in the simulator a hold ends within a round trip, and an isolation lets all backoffs expire together. It needs backoffs that outlast an isolation
(`LaggardTest.advancesTheFrontierWhileLaggardsReturnInQuickSuccession`, which has a lag of over 5 s without the change).

### The gap table

The first heal opens about 1,260 gaps, and every node learns of all. Each change sorted the whole table several times, twice a tick. It is now updated incrementally. We expected that to remove the survivors' peak of CPU time after a heal.
**It did not:** their median machine went from 42% to 90% in both runs, although for about 6 s instead of 10. The rest is the cost of code that runs for the first time: in run 4, a second heal on the same processes, the peak was 66%.

### The start of a node

Clients fail a write at once while all but one of its replicas refuse connections, and `bench` counts that as avoidable from 3 s after the heal. With the map of 1,008 nodes, a node took 1.35 CPU seconds to open its port.
Skipping the command line's parser made that 1.19 (medians of six alternating starts). Opening the port before the classes are preloaded would gain about 0.2 s more, and the JVM that sizes the node takes 0.4 s; neither was changed.

### Two findings of the simulator at 96 nodes

- Seeds 0 and 1: a transaction is refused while one member is down and another has rebooted since. That is rule C8, and the oracle had excused only a reboot just before the outage. Between the two heals it applies to every shard with a member in each group.
- Seed 2: a transaction without a receipt went to a node that had been dead for 4 s, and failed as indeterminate. By its trace, the nearly idle client had not refreshed its set of live nodes.
  Since a0e6df7e a client pings first if that set has expired, and seeds 0 to 11 pass at df3b091a. Seed 1 with 1,008 nodes fails with the same message at ad70787b. We first blamed a set that had not yet expired.
  A log of the routing showed a set that was 4 s old, and an attempt without a ping, which only a transaction with a receipt gets. It is never hedged, so it waited 3.2 s for the dead leader, and ran out of time at the next member.
  Pinging before every attempt that cannot be hedged should close that; it was not tried.

## Separate machines

Virtual machines in one data center; the nodes emulated the WAN, and every packet passed through a user-space tunnel on the machine's own cores. The nodes had default settings. The load was 12,000 ops/s from six generators,
100 purchases a second, 48 Redis users, one feed consumer, and one backup after another to SeaweedFS.

A power loss is SIGSTOP, and at the heal SIGKILL and a start without the evidence of the earlier boot. Unsynced writes are not dropped; [an earlier run](scale.md#real-power-loss) did that.

A rehearsal had 96 nodes on 12 machines of four cores, at 2,000 ops/s: no violation, 209 avoidable refusals in 344,000 operations, and convergence proved after 27.6 s. It took no backup, because the bucket did not exist.
Eight JVMs that start at once saturated such a machine for 20 s. The 50 machines that reboot therefore got eight cores, and the other 70 four. The script had also given each node a session of its own, in which the kernel's
automatic scheduling groups cancel the compiler threads' low priority.

| | run 1 | run 2 |
| --- | --- | --- |
| code | with the shared caps | and the three later changes |
| violations in the Java clients' history | **lost**: we released the machines without noticing that the report was too large to copy | 0 in 2.07 million operations |
| violations of Redis users, the mirror and the backups | 0 | **lost**: their check had not ended when we copied the results |
| avoidable refusals | | **736** |
| convergence proved after | | 24.3 s |
| last catch-up after the last heal | 20.4 s | 16.9 s |
| first log line after the first heal: median; last | 2.9 s; 7.4 s | 2.2 s; 5.6 s |
| rebooted nodes in the frontier: median; 90th percentile | 10.9 s; 26.7 s | 7.6 s; 12.6 s |
| `isolated` events; takeovers | 676; 93 | 107; 54 |
| visibility p99; maximum | the frontier stopped for 13 s | 2.0 s; 3.2 s |
| token p50; p99; maximum | | 79; 355; 1,575 B |
| backups, in seconds of the run | 0 to 29, 34 to 147, 152 to 160 | |

The two runs had different machines, so no difference can be assigned to one change.

- **The hypervisor took 50 to 70% of the time of a few machines throughout.** In run 2, two such machines had 84 of the laggard events, so the cluster had some 17 more slow nodes than the workload states. `bench` counts their shards as writable.
- Of the 736 refusals, 4 came before the outage, 48 during it, 63 while the first group opened its ports, 595 between the heals, and 26 after the last.
- In both runs, over 100 healthy nodes left the frontier 13 s after the first heal, after a silence of about 1.2 s. In run 2 the machines were less busy during it, with no more I/O wait or steal. The cause is not proved; see run 3.
- A node's first backup takes about 1.5 CPU seconds, so the first one saturated the machines of four cores for 5 to 8 s.
- The first group's sites refused Redis writes without a token until 22 s after the last heal. That is [the known refusal](bugs/rebooted_site_refuses_session.md), and with a thousand nodes its condition nearly always holds.

### Runs 3 and 4

Both ran at ad70787b, one after the other on one new cluster. The survivors of run 4 had therefore been through a heal and a backup before.

| | run 3 | run 4 |
| --- | --- | --- |
| violations: Java clients, in 2.08 million operations; Redis users, the mirror and the backups | 0; 0 | 0; 0 |
| units sold and left | add up to the stock | the same |
| avoidable refusals: in the outage; 3 to 6 s after the first heal; later between the heals; after the last | 2; 50; **748**; 2 | 4; 22; **169**; 0 |
| convergence proved after | 22.8 s | **41.5 s**, so `UNPROVED` |
| the survivors' median machine, without steal: in the outage; peak after the first heal | 44%; 92% | 36%; 66% |
| visibility p99; maximum | 1.9 s; 4.4 s | 1.0 s; 4.4 s |
| token p50; p99; maximum | 79; 465; 1,743 B | 80; 361; 1,359 B |
| backups that succeeded, in seconds of the run | 0 to 30, 113 to 146, 151 to 162 | 0 to 12, 17 to 31, 103 to 162 |
| the first group takes Redis writes without a token, after the last heal | 21 s | 39 s |

**The answer is partly no.** No run had a violation, and backups succeed beside dead and slow nodes. The refusals are 10 to 40 times the limit, and one of three proofs of convergence was late.

- **Run 3 had two cascades,** at seconds 66 and 75; the second alone caused over 450 refusals. It followed the first export of the rebooted nodes. The survivors' median machine was 98% busy, nodes on 97 machines left the frontier, and 2,511 connections
  were closed because their data was not acknowledged in time. The tunnel runs on those cores. Run 4 had no cascade.
- **Run 4 converged late because of three machines.** Every node that still joined the frontier or caught up 25 s after the last heal was on one of them. They were 96 to 98% busy, of which the hypervisor took 36 to 57 points.
- About 100 of run 4's refusals were reads with `REPLICA_BEHIND`. The backup named a rebooted node with undecided writes, so these are probably [its keys](restart-gaps.md#undecided-writes-at-a-sole-survivor).
- **No backup ended between the outage and the last heal,** although they did on 96 nodes. With both groups down, a dead node left a shard without any replica. Between the heals, one shard had such undecided writes (run 4), or
  lacked writes that stored values may depend on (run 3). One such shard among 1,932 prevents a cut.
- Tokens exceed 160 B while both groups and the dead nodes are capped, and reach 1 KB for about 6 s after a heal. We did not break that down; laggards' caps are not merged, and a merged token keeps its operands' limits.

Not tried: machines without steal and with a kernel network, a training run for the ahead-of-time cache that includes a heal and a backup, and automatic replacement of the dead nodes at this size.
