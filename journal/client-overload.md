# How the client limits its load on a node

## Problem

At three times capacity, successful throughput must stay near its peak, and latency must recover within 5 s. A fixed
limit on requests in flight cannot do both for every node: 4,096 requests are 40 ms of work for a warm node and 2 s for
one at 2,000 requests a second, and each client adds its own. So the limit for each node adapts, and operations above it
wait in a bounded queue in the client, where a refusal costs the node nothing.

## Options tried

The test is `bench` on three sites with `--jvm-option=-Xint`, which gives a steady capacity and no compilation pauses:
1 KiB values, 85% reads, 5,600 ops/s raised to 33,600 for 15 s. Closed loops of 300 and 1,500 users reached 11,300 and
11,500 ops/s; nodes batch more under overload, so those figures understate the peak. The 32-core host was shared (load
average 29 to 109), so differences under about 25% mean little. Options 1 and 2 ran alternately, the others afterwards.

| option | successful ops/s | per server CPU second | worst second's read p99 | recovery |
| --- | --- | --- | --- | --- |
| 1. shrink by 25% while all replies are 100 ms late | 13,581, 13,393, 12,437 | 4,342, 4,259, 4,003 | 3.5 to 3.9 s | 2 s |
| 2. shrink by half the share that the node sheds, or at 500 ms | 15,375, 18,027, 13,678 | 4,898, 5,627, 4,971 | 2.9 to 3.4 s | 2 to 3 s |
| 3. and keep an operation's position in its queue | 16,886, 15,005, 18,599 | 5,506, 5,378, 5,929 | 3.9 to 4.8 s | 2 to 3 s |
| 4. and route by a queue's length, not only by its head's wait | 17,453, 13,846 | 5,463, 4,429 | 3.3 to 3.6 s | 2 to 3 s |
| 5. and allow no burst while the node is congested (chosen) | 12,605, 13,167, 14,626 | 4,486, 4,414, 4,578 | 2.2 to 2.5 s | 2 s |

Option 1 looked fine in this test and was wrong. It took any lateness for a queue of its own making. With three cold
JVMs pinned to one busy CPU, a closed loop fell to 500 ops/s, which matches the minimum limit divided by the latency.
`OverloadTest.refusesNothingWhileNodesAreSlowButNotSaturated` isolates it: with every reply 300 ms late and no queue at
any node, option 1 served 13,004 of 55,001 reads, and option 5 serves all. The pinned run was not repeated.

The guess behind option 3 was that the tail came from operations that changed queues and lost their position. The tail
got worse. A trace of the simulated test showed the cause: a queue's length was unlimited until its head had waited
500 ms, to admit bursts, and in that time the whole excess joined the youngest queue, up to 4.5 s of work. Options 4
and 5 remove that. Options 2 to 4 have more throughput, probably because longer queues favor cheap reads, but their tail
is close to the 5 s timeout and options 3 and 4 failed the simulated recovery test.

## Why throughput seemed to decay

A run with seven nodes on one core fell from 137,000 to 75,000 ops/s during 10 s of overload. Sampling the CPU by thread
showed the optimizing compiler at up to 55% of the nodes' cores: the outage and the overload each take branches that
had never run, which discards compiled code. The same cluster, after it had seen both once, served 330,000 ops/s on
three cores and 280,000 on two, with no decay. The best second is also a poor peak, because a pause of the generator
moves work into the next second: seconds varied by 20% around a flat mean.

## Shorter queues and cheaper refusals

A trace of each link showed two real costs. A quarter to a third of a node's replies were refusals, each decoded and
prefetched like a read. And every queue held its full second, although the excess was refused anyway; each queued
operation is routed again every 100 ms, which saturated the generator.

Single runs on 8-core virtual machines:

| client and node | 3 nodes, C1 only, a core each; 440,000 offered | 7 nodes on 2 cores; 750,000 offered |
| --- | --- | --- |
| the queue limit shrinks while it overflows | 192,000 ops/s; local read p99 1.0 to 2.5 s | 175,000 ops/s, but 141,000 for 6 s; 1.1 to 3.1 s |
| and the wait shrinks with it, a shed request is not retried meanwhile, the concurrency limit grows by 1/16 instead of 1/8, and nodes shed without decoding | 208,000; 0.6 to 1.6 s | 201,000 from the second second; 0.6 to 1.5 s |

Removed one at a time, each of the last row's four changes is [within the noise](ablations.md).
Shrinking only the queue's length did little: operations that
were already queued kept their 2.5 s. In `OverloadTest.shortensItsQueuesWhileOverloadLasts`, the slowest success fell
from 2.2 s to under 1 s.

The price is paid by a closed loop on nodes that have slowed down tenfold. Its refused users return at once and keep the
queue short, so it saw up to 0.9 million refusals where a long queue would have made most of them wait.

Two causes of refusals in a mere burst came to light through `refusesNothingWhenAllReplicasShedBriefly` (1,944 of 43,000
reads refused, then 688, then none). A shed request failed at once if the retry budget was empty. And a new link has no
measured rate, so its queue of "one second" was full at one operation. Both describe a rebind.

A third showed in `ImportInputTest` under load. After a node had shed one request, a single multi-get of 2,000 keys overflowed the queue with its own reads, and failed at once.
A read now joins a full queue whose first operation belongs to the same call.

## Refusals when a paused node resumes

In `node-failure`, the refusals came when the paused node resumed and `bench` began to compare the replicas. A clock skew
of 1 ms, which changes nothing, separated the two: added as a last fault it postpones the comparison, and in place of
the pause it leaves only the comparison. Two 8-core virtual machines ran the documented command. Refusals in the 10 s
after the resumption, one run a cell:

| | 160,000 ops/s | 180,000 | 240,000 |
| --- | --- | --- | --- |
| the resumption alone | 0, 0 | 0 | 0 |
| the comparison alone | 0, 47,611 | 0 | 46,995 |
| both | 0, 67,800 (the hypervisor took 12% of the CPU time) | | |

The first guess was that the dumps starve the nodes' event loops. They do take 20 to 50% of each node's core for a
second or two. But in the seconds with refusals the generator's two cores were saturated, and in the runs with the
comparison alone most nodes were half idle or more. In a trace with both causes at 220,000 ops/s, nodes shed
requests at the resumption, and the client retried them all. Its refusals began 4 s later: its own queues overflowed,
while its ticks were up to 440 ms apart. The comparison runs in the generator's
process, where it competes with the load and with collections of 0.5 to 1.5 s. At 240,000 ops/s the same happened once
with neither a fault nor a comparison.

The client does make it worse. An operation cost about 5 µs before the saturation and 9 µs during it, and 27% of that
was timers: every reply is overdue when the client is slow to read it. Commit `a524c40` postpones the timers while the ticks
are late. The test had no fault, and a busy loop on each of the generator's cores for 2 s in every 10. Refusals in 60 s,
in adjacent runs on one machine:

| | 170,000 ops/s | 200,000, with a profiler | timers' share while saturated |
| --- | --- | --- | --- |
| as it is | 413,919; 501,251; 0; 401,765 | 1,483,353; 2,680,829 | 15%, 22% |
| timers postponed | 0; 44,583; 5,011; 613,799 | 885,203; 2,337,397 | 14%, 9% |

It was better in four pairs of six, which is within the noise, and it lets a timeout expire a tenth late, so the next
commit removes it. A second machine was discarded when the hypervisor took 9 to 48% of its CPU time; it had given
306,372 and 6,770,399 without the change and 1,450,248 with it. Most of the remaining cost appears to be cache misses
on a backlog of up to 65,536 operations. A smaller bound on operations was not tried.

## Not built

- **Moving traffic off a node before its queue passes the latency budget.** A request moves when the node's delay exceeds
  the extra distance, which is 100 ms or more, or when it is shed. Moving earlier needs a signal faster than the 100 ms
  window, and with both groups down about two thirds of the load of the busiest survivors has no other replica.
- **A slow start for a node that has returned.** Its delay already diverts whatever another replica can serve. The
  refusals after a heal had other causes ([fault-targets.md](fault-targets.md)).
