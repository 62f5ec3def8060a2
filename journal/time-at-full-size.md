# Where the time goes at the full size

**The question:** at 4 million operations a second on 256 cores, do cheaper gap checks and the scheduling of background work carry the load through the heal, and what limits it then?
One machine of 32 cores cannot answer that: the cost of the gaps grows with the number of rebooted nodes, and its nodes share one disk and one scheduler.

**The answer:** no. The worst second after the heal serves 45 to 70% of the offered rate, against 24 to 37% with 0.4.0 and a floor of 85%. The survivors' event loops run or wait for a CPU for 86% of the outage,
and in the worst seconds of the heal a request costs them 1.5 to 2 times as much. Disks and links have capacity left.

## Setting

`workloads/full-rate-outage.yaml` ran with 108 default nodes on 64 virtual machines of 4 cores, and with 48 generators whose tick was 20 ms. The commands are those of [the earlier run](scale.md#the-full-size).
Each of the five sites that fail has four machines with one node. The survivors have two nodes a machine: nine machines at na4 and at eu4, seven at eu3, four at sa2 and five at each of the others.
The outage lasts from second 5 to 42 of 68, and 60.8 million sessions are replayed in it.

2a8ab7ed alternated with 0.4.0 (e2abbf06) on the same machines, three times, with a new cluster each time and seeds 5321 to 5326. **A cell with semicolons lists the three runs.**
The servers were the 64 of 120 machines that had lost the least time to the hypervisor in their set-up and in one trial. That trial, on nearly unselected machines, had a worst second of 54% and about 5.1% avoidable refusals.

Each machine recorded `/proc/stat`, its threads' `schedstat`, its network and disk counters and its nodes' `/metrics` once a second, and sent ICMP echo requests.
One node of each site and eight generators ran async-profiler 4.1, with `event=cpu,interval=10ms`. The collector was patched to write its report before the check too. The scripts are not in the repository.

A figure with ≈ is from a run whose history was not checked. It counts all failures in the judged seconds, except the outage's `NOT_ENOUGH_REPLICAS`. In the six checked runs, that estimate was 0.1 to 0.4 points too high.

## The table

| **result** | 2a8ab7ed | 0.4.0 | floor or target |
| --- | --- | --- | --- |
| violations, in about 321 million operations a run | 0; 0; 0 | 0; 0; not checked | 0 |
| million successful ops/s: in the outage | 3.90; 3.91; 3.86 | 3.78; 3.76; 3.74 | 3.92 are servable |
| after the heal | 3.84; 3.90; 3.36 | 3.54; 3.58; 3.22 | 4 |
| worst second after the fault, % of the offered rate | 80; 73; 65 | 48; 51; 55 | |
| worst second after the heal, % | **70; 65; 45** | 37; 31; 24 | 85 |
| seconds under 85% after the heal | 5; 5; 13 | 9; 9; 11 | 0 |
| avoidable refusals, %: whole run | **2.1; 1.4; 7.0** | 5.4; 5.8; ≈9.8 | 1 |
| in the outage | 0.6; 0.5; 1.5 | 2.0; 3.0; ≈4.1 | |
| thousand operations per server CPU second | 44.2; 44.8; 40.9 | 42.9; 42.3; 40.7 | |
| steady operations inside the budget, % | 0.9; 0.8; 0.8 | 0.9; 1.1; 1.2 | 99 |
| replicas agreed after, s | 29.9; **32.6**; 29.9 | 36.6; 33.8; 27.1 | 30 |
| proved within 30 s, by `bench` | **in no run** | in the third | in all |
| rebind p99, s | **1.9; 1.8; 3.1** | 2.0; 4.2; 3.2 | 1.5 |
| visibility p99 in the outage, s | 1.2; 0.7; 1.2 | 0.8; 1.0; 1.2 | 3 |
| token p99, B | 113; 102; **209** | 89; 89; 106 | 160 |
| cores stolen in the outage, mean of the survivors | 0.38; 0.33; 0.46 | 0.38; 0.38; not recorded | |

**What the gain costs:** under saturation, replication now waits for requests. Two seconds before the heal the frontier lagged by 1.1; 0.8; 1.8 s, against 0.8 and 0.9 s, and ten seconds after it by 2.3 to 3.0 s, against 1.0 and 1.2 s. Tokens are larger.

**Three quarters of the size** (rate, keys and sessions) ran once on the same machines, with 0.47 cores stolen. Its worst second after the heal served 80%, two were under 85%, 0.6% of the operations were refused avoidably, and convergence was proved after 27.6 s. It had no violation.

The rest of this section is about 2a8ab7ed.

| **duration** | measured | limit | ratio |
| --- | --- | --- | --- |
| the job's 272 million operations, at the achieved rate | 70; 70; 74 s | 42 s (network) | 1.7; 1.7; 1.8 |
| from the heal until the replicas agree | 30; 33; 30 s | about 9 s | 3.3; 3.6; 3.3 |
| **successful requests, ms** | **p50** | **p99** | |
| local read | 66; 74; 92 | 3,621; 4,260; 4,981 | |
| remote read | 216; 223; 252 | 3,178; 3,342; 4,260 | |
| write | 283; 287; 334 | 3,981; 4,456; 5,079 | |
| rebind | 99; 126; 181 | 1,909; 1,761; 3,097 | |
| **phase: seconds until machines finished** | **half** | **90%** | **last** |
| start: all 64, until in the frontier | 7.2; 6.8; 7.2 | 8.7; 7.6; 10.0 | 9.3; 8.1; 11.0 |
| fault: 44 survivors, until they stay at 80% of their rate in seconds 20 to 40 | 4; 6; 10 | 14; 14; 15 or more | 15 or more |
| heal: 20 returning machines, until listening | 4.0; 3.8; 3.6 | 6.6; 7.0; 4.8 | 8.3; 8.6; 6.8 |
| heal: returning, until the last gap is closed | 19.9; 16.9; 17.8 | 25.2; 26.2; 23.6 | 25.7; 26.9; 27.6 |
| heal: returning, until in the frontier for good | 13.5; 13.2; 14.0 | 27.0; 25.0; 22.9 | 29.1; 30.1; 25.3 |
| heal: survivors, until they stay at 80% of their rate before the fault | 15; 12; 15 | 24; 24; 26 or more | 26 or more, when the load ended |

A machine has finished when all of its nodes have. One slow second of one node resets the rows about rates, so their tails are noisy. The workload spreads the replayed sessions over the outage, so they have no tail of their own.

The shares are percentages of a machine's four cores, as the range of the three runs.

| machines, seconds | computing | of that, compilers | sending | disk | waiting: stolen | waiting: idle | a loop runs | waits for a CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all, healthy, -5 to 5 | 22-23 | 3-4 | 29-31 | 8-9 | 10-14 | 26-27 | 50-51 | 25-26 |
| survivors, fault, 5 to 15 | 33-36 | 7-10 | 31-35 | 5-6 | 9-14 | 14-17 | 56-57 | 32-33 |
| survivors, outage, 10 to 42 | 28-30 | 3-4 | 35-37 | 6-7 | 8-12 | 17-20 | 56-58 | 30 |
| survivors, heal, 42 to 62 | 37-38 | 8 | 30-33 | 5 | 8-13 | 14-16 | 63-64 | 28-29 |
| returning, heal, 42 to 68 | 35-36 | 14 | 21-22 | 7 | 7-11 | 25-27 | 72-76 | 11-13 |

- **Sending** is the loops' socket calls by the profiles, and all CPU time outside the nodes: the machines' user-space tunnel and interrupts.
- **Disk** is the CPU time of the log and store threads, and `iowait`. A survivor's disk was busy for about a quarter of the outage.
- **Waiting** is for a CPU: a survivor's loop waits on the run queue for 30% of the time, although a sixth of its machine is idle.

### How the limit is counted

The load is an open loop of 68 s, so the duration is the job's operations divided by the successful ones a second, and its ratio cannot fall below 1.6. The limit is the time that the scarcest resource needs for them: 124 million on all machines, and 148 million on the survivors.
Before the runs, all machines at once sent one TCP stream to another for 3 s, and then wrote with `fdatasync` for 2 s. The costs per operation are those of the first run, so a leaner protocol would lower the limit.

| resource | cost of an operation: healthy, outage | capacity: all, survivors | least time |
| --- | --- | --- | --- |
| network | 1.32, 1.12 kB sent | 9.8, 6.5 GB/s | **42 s** |
| CPU for sending alone | 19.8, 16.2 µs | 229, 159 cores that are not stolen | 26 s |
| disk | 0.83, 0.38 kB written | 26.4, 18.5 GB/s | 7 s |

After the heal a returning machine received 830 to 940 MB from its peers, current writes included. The survivors' links have 2.1 GB/s to spare in the outage, so 20 times that takes about 9 s.

### Why the last were last

| phase | reason |
| --- | --- |
| survivors, in the outage and after the heal | **Slower machines, and more work.** The hypervisor took 1.7; 1.2; 2.5 cores of the worst machine over a run, and such machines are among those that shed most. So are nodes that get 50,000 requests a second or more, against a mean of 45,000. In the third run three machines lost over 1.7 cores, which probably explains its result |
| listening | **Slower machines,** in the first two runs: the last three lost 0.6 to 0.9 cores, against a mean of 0.4. In the third they lost no more than 0.5 |
| gaps and frontier | **Partly explained.** The last into the frontier are mostly those that listened last. The last to close a gap include machines with no stolen time, and they finished only around the end of the load, which flatters these times |

## What the virtual machines distort

- **The tunnel and interrupts take 1.1 to 1.3 of a survivor's four cores,** as much as both event loops, and the hypervisor 0.3 to 0.5. Real hosts would have more capacity; how much is not measured.
- **The network alone exceeds the budget.** Its round trip was 3 ms at p50 before the load, 8 to 10 ms under it, and 110 to 220 ms at p99. Latencies and the share inside the budget say little about the store.
- One TCP stream may understate a link, and so overstate the limit.
- The power loss is SIGSTOP, and at the heal SIGKILL and an emulated reboot, so the page cache survives. The loops also emulate the WAN, and spend 1 to 4% on the tables of `bench`'s convergence probe.

## Profiles

Percentages of the event loops' samples, for seven survivors and five returning nodes, as the range of the three runs. The heal is seconds 46 to 62, and its worst part 49 to 54. Each column has 2,000 to 14,700 samples a run.

| | healthy | seconds 5 to 10 | outage | heal | its worst part | heal, returning |
| --- | --- | --- | --- | --- | --- | --- |
| serving requests | 32-33 | 32-33 | 35-40 | 38-40 | 34-38 | 16-18 |
| socket calls and sleeping | 20-21 | 14-16 | 17-18 | 12-14 | 11-13 | 9 |
| peer messages, applying and settling | 34-35 | 24-25 | 26-29 | 25-26 | 22-24 | 36-40 |
| ticks and change lists | 2 | 10-14 | 7 | 5-6 | 5-8 | 7-9 |
| catch-up | 0-1 | 1 | 0 | 9-11 | **14-16** | 12-13 |
| log replay | | | | | | 3-4 |
| the rest, such as Netty and buffers | 10-11 | 15-16 | 9-10 | 7-8 | 7-8 | 11-12 |
| *within those:* gaps and unverified limits | 2 | 2-3 | 2 | 11-12 | **12-14** (0.4.0: 21) | 10-13 |
| `ContextCodec` | 5-6 | 5-6 | 6-7 | 8-10 | 7-11 | 6-7 |
| walking the row cache | 0 | 0 | 0 | 5-6 | **8-10** | 2 |
| interpreter and C1 code | 6 | 10-12 | 4 | 6-7 | 7-9 | 13-15 |
| **µs of the request path for each request** | 5.1-5.6 | 5.1-5.7 | 4.9-5.6 | 6.8-8.6 | 7.2-10.7 | 7.6-8.0 |
| **µs of the whole loop for each request** | 16-17 | 16-18 | 14 | 18-22 | **21-28** (0.4.0: 29-30) | 42-49 |

## The bottlenecks, in order

1. **The survivors have no slack.** In the outage a loop is occupied for 86 to 88% of the time, and serving takes 5 of its 14 µs for each request. A machine that loses a core to the hypervisor sheds even then. Whatever the heal adds is therefore queued or refused.
2. **The heal adds half or more, with no single cause.** From 4 s after it, when the returning nodes connect, catch-up takes 15% of a survivor's loop, of which the walk of the row cache is 9 points ([since removed](#the-shared-walk-of-the-row-cache)). Gaps take 13%, in over a dozen callers with at most 2 points each.
   The compilers take 0.55 cores of a machine at their peak, and the frontier's lag about doubles the unsettled versions.
3. **Returning nodes take over 20 s to become useful.** They listen after 4 s, and half are in the frontier after 13 s. For ten seconds they refuse most of the requests that they get, and after 16 s they serve about a third of their usual rate.
   They start 1,040 to 1,130 catch-ups for 750 gaps, and all nodes together change routes about 2,000 times.
4. **Two seconds after the fault** serve 65 to 80% of the rate, while ticks and change lists take 10 to 14% of a loop and the compilers are busy.
5. **Clients spend time on their backlog,** but are not the limit: a generator's threads run for 50 to 60% of the time. In a trial, the timers of operations took 23% of that in the heal.

## The shared walk of the row cache

87ddb0fc walks the row cache once for all catch-ups, halves the minimum share of background work, and releases waiting writes gradually. It ran before and after one run of 2a8ab7ed, on further machines, with seeds 5331 to 5333. No history was checked.

| | 87ddb0fc | 2a8ab7ed |
| --- | --- | --- |
| worst second after the heal, %; seconds under 85% | 60 and 62; 6 and 8 | 64; 8 |
| avoidable refusals, ≈% | 2.0 and 2.0 | 2.5 |
| the last gap closed after, s | 19.9 and 17.7 | 23.4 |
| replicas agreed after, s; proved within 30 s | 26.4 and 27.6; **both** | 25.6; no |
| catch-up in the worst part of the heal, % of a survivor's loop; of that, the walk | 9 and 8; 2 and 2 | 16; 8 |

The walk's cost is gone and the gaps close sooner, but **the worst second is no better.** The three changes were not run alone.

## Trials

One run each, in this order, on an earlier set of machines. No history was checked. The code from the third row on was work in progress, before 6f306767. Differences of ten points in the worst second may be noise.

| code | nodes a machine: failing sites, survivors | worst second after the heal, % | avoidable refusals, ≈%: whole run, outage | replicas agreed, s |
| --- | --- | --- | --- | --- |
| 9db813ec: indexed gap checks, cached node sets | 2, 2 | 41 | 9.3, 1.9 | 39 |
| 0.4.0 | 2, 2 | 31 | 12.5, 1.6 | 35 |
| 9db813ec, and a share of up to 20 ms for requests (two runs) | 2, 2 | 40 and 49 | 6.8 and 7.4, 0.3 and 0.4 | 39 and 39 |
| a later version of that | 2, 2 | 36 | 8.5, 0.8 | 48 |
| the same without branch profiles | 2, 2 | 40 | 10.6, 1.2 | 45 |
| the same | **1**, 2 | **58** | **3.6**, 0.6 | 43 |
| the same with two compiler threads | 1, 2 | 55 | 3.1, 0.7 | 34 |
| with branch profiles and three compiler threads | 1, **1** | 48 | 12.8, 8.6 | 38 |

- **The layout was the largest single gain.** With one node on a returning machine its compilers take 0.76 cores instead of 1.3, its loop waits for a CPU for 14% of the time instead of 39%, and the cluster changes routes 2,200 times instead of 13,700.
  0.4.0 also refuses less with it. Machines of eight cores were not tried, because [their tunnel saturated](scale.md#4000000-operations-a-second-on-equal-sites) at half the rate.
- **A wrong guess: that recompilation causes the dip.** A survivor deoptimized about 130 methods after the heal. Without branch profiles its machine's compilers took 0.34 cores instead of 0.45, and the heal was no better.
- **A share of 20 ms was too long.** Iterations took 25 to 65 ms, and 33 to 47 survivors left the frontier, against none before. The share is now at most 6 ms, and 4 to 14 leave it.
- **One node on every machine collapsed in the middle of the outage,** to about 65%, and stayed there. A survivor that had left the frontier sorted all dots again for each part of a change list, which delayed its peers, and 15 more followed.
  That sort came with 0e276cb5, and 3122f9cd has replaced it. The layout was not run again.
- **The check ran out of a heap of 17 GB,** in `ReachabilitySweep`, after 12 minutes. `BitsetPool` now grows by pages. With `-XX:+UseG1GC -Xmx27g -Xmn1g`, 32 GB of memory and 18 GB of swap, a check takes up to 25 minutes, mostly on one core. Huge pages did not shorten it.

## Earlier runs

Two runs of 90746f56, with two nodes on every machine and more stolen time, had a worst second of 26 and 17%, 18 and 22% avoidable refusals, and no violation. This file has their tables at 54c6a398. They found:

- Gap checks took 21% of a survivor's loop in the heal, and `ContextCodec` 12 to 14% in the outage. [Both were reduced](outage-cpu-cost.md).
- Four survivors shed nearly all requests for a whole outage, and none of them was profiled. [The simulator showed a likely cause](outage-cpu-cost.md), which is fixed. It did not recur, but neither did it in four runs of 0.4.0, so these runs do not confirm the fix.
- A wrong guess: that catch-up starves the requests, as it does on one machine with one node a site. It took 7 to 10% of a survivor's loop.

Not measured: the highest rate at which these machines meet both floors, a generator tick of 1 ms with this code, and hosts whose network costs no CPU time.
