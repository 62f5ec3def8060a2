# Cost at a real node's rate

## Problem

At 4,000 operations a second, a node of 305a098 took 0.43 cores: 0.28 in the event loop and 0.12 in the log's thread, which
together woke 4,500 times a second. Batching followed the rate of log entries, and was only half on at that rate.

Figures are thousandths of a core per node, for the main job's mix at 48,000 ops/s on 12 nodes, 2 to 14 s after the warm-up. Each
is **one run**, and identical runs differ by up to a fifth. [Performance](../docs/performance.md) has the alternating runs.

## Roofline

With polls every 2 ms a node still sends about 2,200 packets a second: 500 to its own site's client, 700 single replies to other
sites, and 1,000 to peers. The unit costs are from profiles on these virtual machines.

| | per second | each | total |
| --- | --- | --- | --- |
| send on loopback, which includes delivery and waking the receiver | 2,200 | 15 µs | 33 |
| receive | 2,200 | 5 µs | 11 |
| sleep and wake | 720 | 22 µs | 16 |
| submit a log write | 240 | 30 µs | 7 |
| protocol with warm caches | 4,000 | 4 µs | 16 |
| sum | | | 83 |

The loop takes 148 to 190. The difference is Java code that runs with cold caches: serving a request costs 8 µs after a sleep, and
under 2 µs at saturation. Its profile is flat, with no method above 2%. The optimizing compiler adds 18 to 30, because at this rate
methods still reach their thresholds minutes after the start.

## Changes

| change, cumulative | 8 cores | 32 cores |
| --- | --- | --- |
| none | 400 | 433 |
| poll every 2 ms and log every 4 ms | 284 | |
| defer the appends that no client waits for | 264 to 304 in three runs | |
| submit log writes from the loop | 270 | 182 |

- **The intervals** are most of the gain. The rate of requests cannot select them, because one synchronous reader reaches a higher
  rate than the main job. The node therefore probes the other mode for 6 ms and compares the rates of arrival. That was not enough
  for one synchronous writer of batches, whose calls are as long as a probe: its median rose from 4.6 to 8.0 ms. The next 100 ms
  must now confirm the choice.
- **Deferring** has no gain that these runs can show, although it must save packets. It adds 2 ms to the median visibility.
- **Native AIO** removed the log's thread, 48 to 58, and added about 20 to the loop. Part of that gain is accounting: the
  device's flush now runs in a kernel worker, outside the process. The host's CPU time for a whole run, with the generator, the
  preload and the check, fell from 1,097 to 610 s. io_uring was not tried for the log, since containers often forbid it.
- **[One log batch](one-batch-write.md)** on a write's path came later, and was not measured alone.
- **Anti-entropy** read a small shard every few minutes, and its cursor suspended the pacing of flushes. Both are fixed; the gain is
  within the noise.

## Without effect, or worse

| attempt | result |
| --- | --- |
| poll 2.5 ms, log 5 ms | 268 on 8 cores, with 83% inside the budget against 96% |
| poll 2 ms, log 6 ms, with one batch per write | 231 against 242 on a contended host; 8.9% of writes missed the budget |
| a tick of 80 ms, with Netty's pooled allocator and no checks of buffers | 189 against 182 |
| a CPU for each loop | 177 against 182. The guess was that migration makes the caches cold; the sleep itself does |
| the JVM's branch profiles; lower thresholds for the optimizing compiler | 278 and 297 on 8 cores |
| only the first compiler | 351 on 8 cores |

## Packets or wake-ups

The profile charged half of the loop to sending and receiving, so the next attempts removed packets. They gained almost nothing. Removing
the one wake-up that does not come from the loop's own timer gained a fifth. Rows of one group ran one after the other on one 32-core
machine, once each, with no fault; groups do not compare.

| attempt | loop | wake-ups a second | writes outside the budget |
| --- | --- | --- | --- |
| as it was | 156 | 859 | 0.21% |
| acknowledgments deferred unless the origin asks, a deferral of 40 ms, and summaries in the heartbeats' packet | 150 | 855 | 0.20% |
| second group: as it was | 160 | 847 | 0.17% |
| **collect the log's write at the next poll** | 125 | 586 | 3.6% |
| the same, with a poll and a log batch every 3 ms | 127 | 444 | 12% |
| wake for the log's write; poll 2.7 ms, log 5.3 ms | 152 | 665 | 5.1% |

- **The three changes to packets were dropped.** Their 4% is within the noise, they needed a new message and a special case in the
  transport, and visibility p99 rose from 322 to 371 ms.
- **A wake-up for the disk cost 130 µs,** and one for the timer about 40. The likely cause is that the scheduler moves the thread
  toward the CPU of the interrupt, but that was not measured.
- Waiting for the next poll adds 3 ms to a write, so the intervals became 1.7 and 3.4 ms, which gives part of the gain back. With
  them, 99.5 to 99.8% of a healthy cluster's operations were inside the budget.
- **Other threads no longer wake the loop either,** so a cold read also completes at the next poll. In a run with an outage of 25 s, the five
  restarted nodes' loops and reader threads took 32 CPU seconds, against 46 without that change. The host was noisier in the second
  run, and other runs without it took 41 to 47.
- Values for a client in another site share a packet for two polls. It matters only above a few hundred requests a second on one connection,
  and was not measured alone.
- After a slow submission the loop left log writes to the log's thread for 200 times as long, up to a minute, so a preload could cost 58 for that long.
  The ratio is now 50, and the limit 10 s.

## Sends without Netty's queue

Netty's pipeline, queue and promise took 3.7% of the loop, beside 13.6% for the sends themselves. A chunk now goes straight to a socket that has no TLS and no waiting output. Its own gain was not measured, and is at most that share.

The rest of that profile, as shares of the loop: requests 22%, received peer messages 10%, applying batches 16%, `recv` 8% (over half of it to send TCP's acknowledgments), Netty's reads and timers 7%, sleeping 6%, the emulator's check of its rules 1.5%.
Delayed acknowledgments were rejected on paper: with a short round trip, the sender's loss probes would retransmit.

## At 500 operations a second

A node then had about 690 arrivals a second, just below the 700 from which it polled. It woke about 1,300 times, and its log's thread, which takes a quarter of the time, 1,730 times.
The profile is flat: the kernel has 25 to 30%, and no Java class 3%. Tiers 2 and 3 of the compiler have 4% after 90 s.

Variants alternated every 4 s in one cluster. Figures are thousandths of a core for each node. The machine's load was 77 to 92 on 32 cores, so the share inside the budget could not be compared.

| variant, cumulative | 24 nodes | 12 nodes, soon after the start |
| --- | --- | --- |
| none | 140 | 127 |
| decisions, and the appends of an origin that has a nearer follower, wait up to 20 ms for another batch | 125 | 106 |
| **poll every 1.7 ms** | 112 | 99 |
| poll every 2.5 ms; not adopted, since it costs the write budget at higher rates | 101 | 94 |

In a run with the other order, polling alone gave 122 to 111, deferring decisions 102, and deferring distant appends 95.

The node now polls from 350 arrivals a second, and defers for 14 ms, and only while it polls. Lowering the threshold was not enough: 60 arrivals in a measurement often seemed to fall by a quarter, and a model of the clients
batched for 76% of the time at 600 a second. A measurement now lasts until 150 arrivals or 300 ms, which gives 99%.

| separate runs, before and after | cores for each node | visibility p99, ms | load |
| --- | --- | --- | --- |
| 96 nodes, one pair | 0.134; 0.113 | 473; 463 | 167; 89 |
| 24 nodes, three pairs | 0.135, 0.097, 0.120; 0.105, 0.101, 0.106 | 389, 549, 385; 406, 582, 414 | 67 to 179 |

A starved node batches by itself, which probably explains the 0.097. An earlier release took 0.2 on a quiet machine, where a wake-up costs more; this one was not measured there.

## At 400,000 operations a second

Three of four runs collapsed for tens of seconds, at different times: once in the outage, once after the heal, and once before any fault. In the
last the generator stalled too, the nodes' CPU time nearly doubled, and the heal itself came 9 s late. On these machines the first touch of
2 MiB takes up to 15 ms, and twelve nodes with 2 GiB of cache each keep touching new memory for minutes, although their live rows need 300 MB. One run with
768 MiB did not collapse. That is a suspicion, not a diagnosis: the ring should probably grow with its live rows.

Without a collapse, the six seconds after the heal still miss the budget for most operations, and the survivors miss 3% during the outage.

## Left

Socket calls are now 30 to 45% of the loop. Cold reads still cross to another thread. Unsettled values are still on the heap, and
with the serial collector their copying was 1.1% of the time at 1,000,000 ops/s.
