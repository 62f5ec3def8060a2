# The node's event loop

## Problem

A request that has its own read, write and wake-up costs about 14 µs, and one in a batch under 1 µs. With 12 sites a
node's traffic is spread over some 50 connections, so batches do not form by themselves. In a profile of the marketplace
at 100,000 ops/s, on an overloaded host, system calls and scheduling took 46% of the loop's time, and serving requests 8%.

## Design

One thread owns the protocol and every native socket. An iteration reads the sockets, handles peer messages as they are
decoded, runs storage callbacks and the tick, serves clients in turn for at most 1 ms, starts a log batch if one is due,
and writes once to each connection. Client requests stay encoded until their turn, with the arrival time of their chunk,
so shedding by waiting time needs no state per request.

A cached read of 1 KiB costs 1.8 µs of process time (closed loop, three nodes, on a host that was overloaded by other
work; one run). The loop's share is 1.3 µs, of which the row cache's memory misses are 0.5, the kernel 0.35 and
decoding 0.1. The target was 1 µs.

## Group commit and polling on a cadence

Measured on an otherwise idle 32-core AMD EPYC virtual machine: `workloads/marketplace.yaml` with `--key-scale 0.2`, 12
nodes, 30 s of warm-up. One running cluster switched between the settings every 4 s, three times each, so the settings
share their JIT state. Figures are the lowest and highest of the three periods. No run had a violation.

| log batch every | poll every | 100,000 ops/s: per CPU second | in budget | 400,000 ops/s: per CPU second | in budget |
| --- | --- | --- | --- | --- | --- |
| at once | at once | 10,700 to 11,100 | 99.5 to 99.7% | 35,000 to 38,100 | 93.3 to 98.0% |
| 2 ms | at once | 15,500 to 17,400 | 99.8 to 99.9% | 39,100 to 51,100 | 95.5 to 99.9% |
| 2 ms | 0.5 ms | 16,500 to 22,900 | 99.4 to 100% | 59,900 to 66,900 | 99.4 to 99.9% |
| **2 ms** | **1 ms** | 22,300 to 27,000 | 99.6 to 99.9% | 66,600 to 81,400 | 99.2 to 99.6% |
| 3 ms | 1.5 ms | 31,200 to 32,600 | 98.8 to 98.9% | 74,600 to 95,900 | 95.1 to 98.2% |

The default is the cheapest setting that kept 99% inside the budget. Between polls the thread sleeps outside the
selector, which also spares senders and the log thread the cost of waking it. About 4 of the 5.4 cores at 400,000 ops/s
are still a fixed cost that does not depend on the rate.

Both intervals follow the rate of log entries. The rate of requests was rejected as the signal: one synchronous reader
reaches tens of thousands a second, and a 1 ms cadence would cut it to one thousand. The remaining cost, not measured,
falls on closed loops of a few dozen writers, whose writes take several milliseconds longer.

The wrong guess was that group commit would be enough. At 400,000 ops/s the cadence gains more than it does.

## epoll, io_uring and TLS

`workloads/peer-comparison.yaml` with `--key-scale 0.2`, three nodes with two cores each, three alternating runs on the
same machine.

| transport | operations per server CPU second | ops/s |
| --- | --- | --- |
| epoll | 247,000, 249,000, 263,000 | 861,000 to 910,000 |
| io_uring | 224,000, 240,000, 262,000 | 826,000 to 903,000 |
| epoll with TLS on every connection | 195,000, 198,000, 203,000 | 706,000 to 721,000 |

On the marketplace at 100,000 ops/s, io_uring equalled epoll without the cadence (15,400 to 15,900). With it the results
ranged from 19,100 to 34,600, and two of three periods missed the budget. The likely cause is that Netty submits writes
when the loop next polls, which is after the sleep. epoll stays. Commit 09a2a5f has io_uring behind a property.

## Small things

A thread that checked the emulation rules file every 20 ms took 1 to 3% of a node's CPU samples. The loop now checks it
when it is awake anyway.

## Details: Threads of a node

One event loop owns the protocol state, the row cache and every socket, so a request takes no lock and crosses no
thread. A machine with more cores runs more nodes. TLS handshakes, large log batches, cold reads, flushes and compaction run on I/O threads and
report back with a task. Each iteration of the loop reads what has arrived, serves it, starts at most one log batch,
and writes once to each connection.

Under load from independent clients the loop wakes only every 1.7 ms, logs at every second poll (`BatchingPolicy`), and collects the results of the log's
thread when it polls. Appends that no client waits for share a packet every 20 ms, and wait up to 14 ms for a log batch that one does wait for. Otherwise the loop handles
each event at once.

## Details: limits

A node uses both intervals from about 700 requests and replicated entries a second, and only if they do not lower that rate.
Clients that wait for each reply before they send the next request are therefore answered at once. The metric
`causalkv_poll_interval_seconds` shows the current choice.
