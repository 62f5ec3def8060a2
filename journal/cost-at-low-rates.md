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

## Left

Socket calls are now 30 to 45% of the loop. Cold reads still cross to another thread. Unsettled values are still on the heap, and
with the serial collector their copying was 1.1% of the time at 1,000,000 ops/s.
