# The cost of an idle node

The target is under 2% of a core. **It is not met**, and nothing was changed, because the cost is in the protocol's messages.

## Measurements

Twelve sites with one node each, beside a cluster of 305a098. The figures are means per node over 20 s, from
`/proc/PID/task/*/schedstat`, about two minutes after the start, one run each. A wake-up is one time on a CPU, so it includes preemptions.
The 32-core virtual machine had a load average above 100, which probably inflates all CPU times. A quiet host was not measured.

| % of a core (wake-ups a second) | 305a098 | now | 305a098, no WAN delay | now, no WAN delay |
| --- | --- | --- | --- | --- |
| event loop | 7.6 (884) | 8.1 (843) | 5.8 (585) | 6.3 (576) |
| log writer | 0.9 (110) | 1.0 (115) | 0.9 (106) | 0.9 (110) |
| JIT compilers | 0.4 | 1.5 | 0.6 | 0.4 |
| all other threads | 0.5 | 0.2 | 0.3 | 0.3 |
| total | 9.4 (1,040) | 10.9 (986) | 7.5 (711) | 7.9 (724) |

Raft does not run before the first topology change. After one, its threads add about 0.4% to the mean. By then, seven
minutes after the start, the totals with the WAN delay were 7.8% and 8.4%.

Each second, a node sends 816 messages with 49 kB, runs 720 iterations of its loop, and writes 27 log batches. In a profile
of the loop, half of the samples are in the kernel:

| part of the loop | share |
| --- | --- |
| sleeping and waking in `epoll` | 29% |
| writing to sockets | 21% |
| the tick, most of it the aggregator | 11% |
| decoding and handling messages | 10% |
| reading from sockets | 5% |
| checking the emulation's rules file, which production nodes lack | 2% |

The rest is mostly Netty's dispatch and the emulation's timers.

## What would reach the target

The guess was that polling threads and per-tick scans matter. They do not: all background threads together take 0.2 to 0.3%.

Every 40 ms, a node logs a batch and sends a packet to each of 11 peers, and each packet that arrives wakes it. The emulated
WAN wakes it again to deliver the packet. Neither option below was built:

| option | why not |
| --- | --- |
| poll the sockets at intervals, as under load | The first request of a client would wait for the poll. Peers' sockets would need a selector of their own, and their appends would still wait |
| longer ticks while no node has unsettled writes | A tick of 200 ms would divide the cost by about five (an estimate). It changes failure detection, and the visibility of the first write after a pause |
