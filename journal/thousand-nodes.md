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

## The question that one machine leaves

A node takes 0.14 cores and 550 MB here, so the machine cannot hold 1,008, and 24 JVMs that start at once starve the survivors. The simulator has no CPU time, no sockets and no start of a JVM.

**On 1,008 node processes, about eight to a machine, does the run have no violation, at most 1 avoidable refusal in 100,000, and convergence proved in 30 s, and does a backup succeed meanwhile?**

Machines of two cores were saturated by eight nodes and their tunnel, so these have four: 120 for the nodes, and eight for the clients and the object store. A rehearsal on a few machines comes first.
