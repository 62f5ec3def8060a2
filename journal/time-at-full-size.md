# Where the time goes at the full size

**The question:** at 4 million operations a second on 256 cores, which resource limits the outage and the heal, how far is each phase from the hardware's limit,
and why are the last machines last? One machine of 32 cores carries a tenth of that rate, and its nodes share one disk and one scheduler.

**The answer:** the survivors' event loops. They run or wait for a CPU for 90% of the outage, and in the heal a request costs them twice as much. Disks and links have capacity left.

## Setting

`workloads/full-rate-outage.yaml` ran twice at 90746f56, with the layout and commands of [the earlier run](scale.md#the-full-size): 128 default nodes on 64 virtual machines of 4 cores, and 48 generators.
The outage lasts from second 5 to 42 of 68, and 60.8 million sessions are replayed in it. Both runs had the same machines, a new cluster and seed 4.
**Run A** has that run's generator tick of 20 ms, and **run B** the default of 1 ms. A cell with a semicolon is `A; B`.

Each machine recorded `/proc/stat`, its threads' `schedstat`, its network and disk counters and its nodes' `/metrics` once a second, for 0.01 cores, and sent five ICMP echo requests a second.
One node of each site and four generators ran async-profiler 4.1, with `event=cpu,interval=10ms`. The scripts that did this are not in the repository.

## The table

| **duration** | measured | limit | ratio |
| --- | --- | --- | --- |
| the job's 272 million operations, at the achieved rate | 85; 88 s | 44 s (network) | 1.9; 2.0 |
| from the heal until the replicas agree | 31.1; 33.5 s | about 7 s | 4.4; 4.8 |
| **result** | **A** | **B** | **target** |
| violations in 321 million checked operations | 0 | 0 | 0 |
| successful ops/s: before, in the outage, after the heal | 4.04, 3.57, 2.54 million | 4.04, 3.48, 2.31 million | 4 million |
| worst second after the fault, of the offered rate | 37% | 42% | |
| worst second after the heal, seconds under 85% | **26%**, 16 | **17%**, 21 | 85%, none |
| avoidable refusals: whole run, outage | **18.4%**, 8.7% | **21.6%**, 10.9% | 1% |
| operations per server CPU second | 33,261 | 32,261 | |
| servable operations inside the budget: all, steady | 0.7%, 0.6% | 1.6%, 1.4% | 99% |
| convergence within 30 s, by `bench` | `UNPROVED` | `UNPROVED` | `MET` |
| visibility p99 in the outage, token p99 | 1.5 s, 128 B | 1.1 s, 126 B | 3 s, 160 B |
| **successful requests, ms** | **p50** | **p99** | |
| local read | 120; 183 | 5,374; 5,112 | |
| remote read | 255; 283 | 4,817; 4,751 | |
| write | 346; 403 | 5,472; 5,243 | |
| rebind | 193; 250 | 4,325; 4,194 | |
| **phase: seconds until machines finished** | **half** | **90%** | **last** |
| start: all 64, until in the frontier | 6.7; 7.3 | 7.8; 9.1 | 8.2; 9.7 |
| fault: 44 survivors, until the frontier lags under 1.5 s | 6.0; 5.0 | 6.1; 5.1 | 10.1; 6.0 |
| fault: survivors, until at 80% of their rate in seconds 20 to 40 | 6; 5 | 10; 7 | 18; 12 |
| heal: 20 returning machines, until listening | 4.7; 4.5 | 6.6; 6.5 | 7.6; 6.6 |
| heal: returning, until the last gap is closed | 24.9; 23.2 | 27.5; 27.2 | 27.6; 27.5 |
| heal: returning, until in the frontier for good | 20.3; 22.5 | 28.4; 31.3 | 30.7; 33.3 |
| heal: survivors, until at 80% of that rate again | 20; 20 | 23; 24 | over 26, when the load ended |

A machine has finished when both of its nodes have. The workload spreads the replayed sessions over the outage, so they have no tail of their own.

The shares are percentages of a machine's four cores. The windows of the fault and the heal end when about 90% of the machines have recovered, or with the load.

| machines, seconds | computing | of that, compilers | sending | disk | waiting: stolen | waiting: idle | a loop runs | waits for a CPU | sleeps or is stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all, healthy, -5 to 5 | 23; 24 | 4; 5 | 31; 34 | 9; 8 | 16; 19 | 21; 15 | 45; 47 | 29; 35 | 25; 18 |
| survivors, fault, 5 to 15 | 35; 33 | 9; 8 | 33; 37 | 5; 5 | 14; 13 | 13; 12 | 55; 55 | 34; 36 | 10; 9 |
| survivors, outage, 10 to 42 | 29; 29 | 3; 3 | 36; 40 | 6; 6 | 12; 11 | 16; 13 | 59; 58 | 30; 33 | 11; 9 |
| survivors, heal, 42 to 65 | 36; 35 | 8; 8 | 33; 35 | 5; 5 | 11; 12 | 14; 12 | 62; 60 | 31; 33 | 7; 7 |
| returning, heal, 42 to 68 | 54; 54 | 30; 30 | 23; 22 | 6; 6 | 11; 12 | 6; 6 | 41; 41 | 43; 44 | 16; 15 |

- **Sending** is the loops' socket calls by the profiles, 1 to 6 points, and all CPU time outside the nodes: the machines' user-space tunnel and interrupts.
- **Disk** is the CPU time of the log, store and cursor threads, and `iowait`. A survivor's disk was busy for 20 to 35% of the time, and its log batch took 2 to 3 ms.
- **Waiting** is for a CPU, not for peers or disks: the median survivor had no parked request in the outage, and at most 280 in the heal. A loop waits on the run queue for a third of the time, although 12 to 21% of its machine is idle.

### How the limit is counted

The load is an open loop of 68 s, so the duration is the job's operations divided by the successful ones a second. The limit is the time that the scarcest resource needs for them: 124 million on all machines, and 148 million on the survivors.
Before the runs, all servers at once sent one TCP stream to the next for 3 s, and then wrote with `fdatasync` for 2 s. The costs per operation are those of run A, so a leaner protocol would lower the limit.

| resource | cost of an operation: healthy, outage | capacity: all, survivors | least time |
| --- | --- | --- | --- |
| network | 1.29, 1.13 kB sent | 9.3, 6.2 GB/s | **44 s** |
| CPU for sending alone | 19.5, 16.9 µs | 215, 155 cores that are not stolen | 27 s |
| disk | 0.82, 0.37 kB written | 26.8, 18.4 GB/s | 7 s |

After the heal a returning machine received 660 MB from its peers, current writes included. The survivors' links have 2.0 GB/s to spare in the outage, so 20 times that takes 6.6 s. The receivers' links need 4.2 s, and reading the logs about 1 s.

### Why the last were last

| phase | last | reason |
| --- | --- | --- |
| survivors after the fault | 18, 16 and 13 s in A | **Slower machines.** The hypervisor took 2.0, 1.7 and 0.8 of their cores, against a mean of 0.56. The last of B lost 1.5 |
| survivors in the outage | four nodes of A, none of B | **Not explained;** bottleneck 4. They are not in the phases above, which compare a machine with its own rate |
| listening | 7.6; 6.6 s | **Not explained.** The correlation with stolen time is 0.2 at most. The launcher takes 1.1 s, and a log has 160 to 175 MB to replay |
| gaps and frontier | 28 to 33 s | **All are slow; the tail is short.** The last gap's time correlates with neither stolen time, shard count nor bytes (under 0.3). The last 26; 8 of about 860 gaps closed only once the load had ended, which flatters these times |
| survivors after the heal | three machines in A, two in B | **Slower machines:** 0.8 to 1.8 cores stolen, against a mean under 0.5 |

## What the virtual machines distort

- **The tunnel and interrupts take 1.0 to 1.4 of four cores,** nearly as much as both nodes, and the hypervisor 0.4 to 0.9, at times 3 of one machine. Real hosts would have more capacity; how much is not measured.
- **The network alone exceeds the budget.** Its round trip was 3 ms at p50 before the load, 7 to 25 ms under it, and 80 to 260 ms at p99. Latencies and the share inside the budget say little about the store.
- A machine's TCP stream carried 61 to 340 MB/s, 140 at the median. One stream may understate a link, and so overstate the limit.
- The power loss is SIGSTOP, and at the heal SIGKILL and an emulated reboot, so the page cache survives. The loops also emulate the WAN.
- **These runs are worse than that of 30b4229e,** which had 7.1% avoidable refusals, 0.9% in the outage, and 43,500 operations per CPU second. Its survivors lost 0.26 to 0.44 cores to the hypervisor, and these 0.43 to 0.53, and it had no samplers.
  The commits did not alternate, so **a regression is neither shown nor excluded.**

## Profiles

Percentages of the event loops' samples, for seven survivors and five returning nodes. The heal is seconds 46 to 62. Each column has 1,900 to 13,900 samples a run.

| | healthy | seconds 5 to 10 | outage | heal | heal, returning |
| --- | --- | --- | --- | --- | --- |
| serving requests | 37; 37 | 28; 28 | 39; 39 | 41; 37 | 4; 7 |
| socket calls and sleeping | 21; 22 | 16; 18 | 19; 19 | 13; 14 | 5; 6 |
| peer messages, applying and settling | 28; 25 | 25; 22 | 23; 23 | 20; 20 | 35; 36 |
| ticks and change lists | 1; 2 | 13; 13 | 7; 7 | 6; 6 | 16; 15 |
| catch-up | 0; 1 | 0; 1 | 0; 0 | 7; 10 | 10; 10 |
| log replay | | | | | 10; 6 |
| the rest, such as Netty and buffers | 13; 14 | 18; 18 | 11; 12 | 13; 13 | 20; 21 |
| *within those:* gaps and unverified limits | 1; 1 | 1; 1 | 1; 1 | **21; 20** | 13; 15 |
| `ContextCodec` | 6; 6 | 6; 6 | **14; 12** | 9; 8 | 5; 5 |
| walking the row cache | 0; 0 | 0; 0 | 0; 0 | 2; 4 | 0; 0 |
| interpreter and C1 code | 5; 5 | 11; 10 | 4; 5 | 7; 8 | 22; 24 |
| **µs of the request path for each served request** | 4.8; 5.1 | 4.9; 5.3 | 5.2; 6.4 | **10.9; 14.1** | 24; 28 |

**A wrong guess:** that catch-up starves the requests, as it does on one machine with one node a site. Here requests keep their share of the loop through the heal, and the walk of the row cache takes 2 to 4%.
All catch-up work is 7 to 10% of a survivor's loop, so delaying it alone would return little, and keep the gaps open for longer (reasoned, not run).

## The bottlenecks, in order

1. **Gap checks double the cost of a request in the heal.** The survivors serve 3.6 million requests a second before it, and 0.8 to 1.3 million eight to ten seconds after it, when about 700 gaps are open. Their rate recovers as the gaps close.
   The checks are 15% of the loop within requests: `UnverifiedLimits.truncateFrontier` 5.5, `addGapDots` and `addOperandDots` 4.6, `GapTable.containsDot` 3.6, and `LostWriteCheck` 1.0. They take 1% otherwise. Three quarters of the avoidable refusals follow the heal.
2. **Returning nodes take over 20 s to become useful,** which sets both the length of bottleneck 1 and the convergence. In seconds 4 to 20 after the heal each serves 1,500 to 1,700 requests a second and sheds twice as many; after 26 s it serves half of its usual rate.
   Compilers take 1.33 cores of a machine, and a loop waits for a CPU as long as it runs. Iterations take up to 31 ms, of which requests get 1 ms. The 40 nodes left the frontier 47; 53 times, mostly as laggards, and started 1,450; 1,300 catch-ups for 860 gaps.
   All nodes changed routes 12,000 times. Their links carried 30 MB/s of 140.
3. **The outage alone exceeds the survivors' capacity** by 9 to 11%. Loops are occupied for 90% of the time at all sites, and requests get 39% of their CPU time. What the outage adds to a loop is larger contexts, 7 points, nearly all
   in `ContextCodec.readNodeSet` and `writeNodeSet`, and ticks and change lists, 5 points. Of a loop's 13 to 17 µs for each request, 5 to 6 serve it. The largest cost is outside the node: a machine sends 17,000 to 23,000 packets a second through its tunnel.
4. **A survivor can stay nearly useless for a whole outage.** In run A four nodes served 400 to 2,700 requests a second instead of 40,000, and shed 11,000 to 14,000, from 4 s after the fault until the returning nodes connected.
   Their loops ran for 75% of the time, with iterations of 6 to 26 ms and little kernel time; the one traced in detail had no parked request and no unusual stolen time. Two had left the frontier as laggards before the fault. None was profiled; [the probable cause](outage-cpu-cost.md#the-survivors-that-served-nothing) was found later.
5. **The first five seconds of the outage serve 2.5 to 2.7 million operations a second.** Requests fall to 28% of a loop at an unchanged cost. Ticks and change lists take 13%, and Netty's buffer allocator 9%. Compilers take half a core, and iterations take up to 7 ms.
6. **Clients spend time on their backlog,** but are not the limit: a generator's threads run for 50 to 60% of the time. In the heal of run A, the timers of operations take 29% of that.

The check of one history took 20 to 25 minutes on one core of the collector, with 32 GB of memory and 10 GB of swap.

Not measured: the highest rate that these machines carry through the heal, other seeds, and 0.4.0 on the same machines.

## The next question

Do cheaper gap checks and the scheduling of background work carry the full size through the heal, and what limits it then? Release 0.4.0 alternates with the new code on the same machines.
One machine cannot answer that: the cost of the gaps grew with the number of rebooted nodes, and one survivor's collapse was seen only at this size.
