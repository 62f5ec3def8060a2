# Runs on separate machines

## Setting

Small virtual machines (AMD EPYC where checked; speeds differ by up to a factor of 2) with 4 GiB a core, in one data center.
The nodes emulated the WAN delays. Every packet passed through a user-space tunnel on the machine's own cores, which
added about 2 ms to a round trip. Node CPU below excludes the tunnel. In most runs the hypervisor withheld a quarter to
a half of the time of a few machines, and not always of the same ones. Every figure is from a single run of
`marketplace.yaml` with `bench --generators`.

## Real power loss

12 machines, 20,000 ops/s, 100,000 keys. The machines' programs were killed and their unsynced writes dropped: first at both
large groups for 15 s, and later at all 12 sites, within one second, for 5 s.

| commit | cores a node | checked operations | violations, lost writes included | after the total loss |
| --- | --- | --- | --- | --- |
| 874c9e2 | 1, saturated | 2.2 million | 0 | first success after 10 s; convergence not measured |
| 512bfc6 | 2 | 2.2 million | 0 | first success after 4 s; replicas agreed after 10.3 s |

The first run found a fault in `bench`. A replica dump was in flight when its machine lost power, no reset came, and the
comparison waited out a 10-minute timeout. A page of a dump now has 30 s.

## 4,000,000 operations a second, on equal sites

4 million keys. The limit was the tunnel, so each step cut packets or added tunnels.

| servers | generator tick | node poll / commit interval | result |
| --- | --- | --- | --- |
| 24 machines of 8 cores, 72 nodes | 2 ms | 1 / 2 ms (defaults) | the tunnel's one thread saturated near 2 million ops/s, with the node loops half idle |
| the same | 10 ms | 5 / 10 ms | 3.9 million ops/s, 1 to 3% refused, p99 1.5 s. The tunnel was now bound by bytes, at 200 to 430 MB/s a machine. The check was not run to its end |
| 60 machines of 4 cores, 120 nodes | 10 ms | 5 / 10 ms | below |

The wrong guess was that fewer, larger machines would be best, because they batch more. A tunnel does not grow with its
machine. The long intervals give up the latency budget: under 1% of operations met it, with local reads at 17 ms or more
at p50 even in the smaller clusters. They are a response to this network, and the defaults are unchanged.

The last row ran at ac6fccb with 8 million sessions on 48 generators. At 8 s the 50 nodes of both large groups were stopped
with SIGSTOP, and at 20 s they were killed and restarted.

| period | successful ops/s | p99 |
| --- | --- | --- |
| before the outage | 4,045,000 | 0.3 to 0.6 s |
| the 12 s of the outage | 2,389,000 on average: 616,000 in its third second, 3.2 to 3.7 million in its second half | up to 3.1 s |
| after the heal | a dip to 2.1 million when sessions returned; 4 million again after 23 s | 2.9 s, falling to 0.5 s |

There was **no violation in 273 million operations** and 13.6 million replica items. The replicas agreed 30.8 s after the heal
(confirmed at 38.7 s). Tokens were 39 B at p50 and 76 B at p99, and the slowest visibility probe took 3.3 s.

**The rate was not sustained through the outage.** 16% of the run's operations were refused, nearly all with `OVERLOADED`, and
rebind took 10 s at p99. The surviving machines had 3 to 11% idle time. Of a machine's four cores the tunnel took about 1.2,
the hypervisor 0.5, and the JIT compiler up to 0.7, presumably for the outage paths that had never run. The event loops got a third
to a half of a core each. The next section has the cause
that this account missed.

### Throughput per core

The same settings and about 67,000 ops/s a machine, with keys in proportion; seconds 1 to 6 of each run, with no fault.

| server cores | nodes | ops/s | cores that the nodes used | operations per node CPU second |
| --- | --- | --- | --- | --- |
| 48 | 24 | 809,000 | 9.2 | 87,600 |
| 96 | 48 | 1,618,000 | 20.5 | 79,100 |
| 240 | 120 | 4,045,000 | 56.6 | 71,500 |

The largest is 18% below the smallest. The likely cause is that every generator thread connects to every node, so a node's
remote requests arrive on 20, 38 or 96 connections, in ever smaller batches. No run had a violation.

### The collector

Checking 273 million operations took 7.5 minutes on 8 cores, and 28 of the machine's 32 GB. Part of that went to recomputing
reachable replicas for each of 32 million refusals; the judgement of writes now uses a cache, which [makes that step three times faster](ablations.md).

## Through the outage

### The load of an outage is not even

We had taken the survivors' load to be 12/7 of the usual. A run on 12 machines at 400,000 ops/s showed otherwise. With both
large groups down, three sites hold the last replica of two to four homes each:

| site | MB/s sent, before | in the outage |
| --- | --- | --- |
| eu4 | 36 | 116 |
| na4 | 41 | 110 |
| eu3 | 48 | 86 |
| ap1, ap2, sa1, sa2 | 37 to 38 | 41 to 45 |

No routing can spread that, so those sites need more nodes. `cluster configure` now accepts sites of different sizes.

### Attempts

One node on each of 85 machines of 3 cores, and 36 to 42 generators with two threads each. The layout lists the nodes of each
failing site, of each site in Asia and South America, and of na4, eu3 and eu4. Rates are in millions of operations a second.
The first three outages lasted 15 s, and the others 20 s. Only the fifth run's history was checked. Most runs differ in several
ways, because one costs 25 core-hours.

| layout | offered | generator tick | change | outage: mean | its worst second |
| --- | --- | --- | --- | --- | --- |
| 5, 5, 15, 10, 15 | 4.1 | 10 ms | less buffering for silent peers | 3.50 | 1.55 |
| the same | 4.1 | 20 ms | poll and commit intervals of 10 and 20 ms; generators with the parallel collector; no uncommon traps | 3.44 | 2.12 |
| 5, 7, 12, 10, 10 | 4.2 | 20 ms | generator fixed; `--max-operations`; event loops at nice -10 | 3.84 | 2.19 |
| the same | 4.3 | 20 ms | a rehearsal outage in the warm-up; the loops of half the nodes pinned | 4.01 | 2.98 |
| the same | 4.4 | 40 ms | 202359b, with the changes to [compilation](jit-compilation.md), catch-up and shedding; C2 at nice 10; no rehearsal | 4.08 | 2.49 |
| the same | 4.4 | 40 ms | 5 ms of requests in an iteration instead of 1 ms | 4.06 | 2.47 |

A quarter of the cluster on machines of 2 cores, with the same 72 generator threads and 1,075,000 ops/s, separated some of
these. Identical runs were not repeated, and differences of 2% may be noise.

| change | outage: mean | its worst second | 22 s after the heal: mean |
| --- | --- | --- | --- |
| tick of 20 ms, rehearsal, no uncommon traps | 1,021,000 | 689,000 | 1,055,000 |
| tick of 40 ms, and capped contexts without temporary sets | 1,043,000 | 851,000 | 1,056,000 |
| uncommon traps again | 1,043,000 | 800,000 | 1,041,000 |
| f2bb755, no rehearsal | 1,017,000 | 651,000 | 1,052,000 |

What they showed:

- **Messages for a silent peer took a sixth of a survivor's loop.** Each attempt to reconnect encoded up to 32 MiB into one
  growing buffer. After a failure a link now holds 512 KiB. Zeroing memory fell from 8.6% of the loop's samples to 1.7%.
- **The generator started at most 1,024 arrivals a tick.** The second run therefore never passed 3.8 million, with no
  sign in its output. A full batch now schedules the next, and each second's line shows the generator's delay.
- **The first three seconds of an outage lose about 4 million operations.** Requests to the failed sites stall for a
  second. That backlog then arrives while the compiler takes half a core of each survivor. A rehearsal halved the
  compiler's share, but the published runs have none, since a real outage has none.
- **Pinning the event loop made it worse.** It waited for a core for 23 to 38% of the time, against 15 to 22% unpinned.
- **Machines of 2 cores were no better than those of 3.** They have more loops, but packets cost the same for each node.
- **A larger budget for an iteration saved no packets**, so it was not kept.
- **The limit is the event loop's share of its core.** In the outage it ran for 65% of the time and waited for a core for
  20%. The tunnel took 0.85 cores a machine, as much as the whole node.

### Three runs of c8acfe8

They used the fifth row's settings at 4.5 million, and were the only three of that commit.

| successful ops/s | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| before the outage | 4,564,000 | 4,541,000 | 4,566,000 |
| the 20 s of the outage | 4,141,000 | 3,969,000 | 4,071,000 |
| its worst second | 1,758,000 | 2,164,000 | 1,949,000 |
| the 22 s after the heal | 4,412,000 | 4,348,000 | 4,398,000 |
| their worst second | 3,853,000 | 3,691,000 | 3,802,000 |
| all 46 s | 4,308,000 | 4,200,000 | 4,270,000 |

None had a violation, but the margin was thin, and one missed 4 million over the outage. The rate was back above 4 million
5 to 7 s into the outage. The p99 of a second was 0.35 to 0.55 s before it, and at most 2.9 s afterwards. Between 5 and 7.5% of
the operations failed. The replicas agreed 17 to 22 s after the heal (confirmed at 30 to 34 s). The collector's check fits
in 32 GB with G1 and a heap of 16 GB.

### Three runs of da3a580

The [published runs](earlier-performance.md#4-million-operations-a-second-through-an-outage) repeat that measurement, and
are the only three of their commit. The median of the outage's mean rose by 5%, and that of its worst second by 44%. The
operations per CPU second went from between 58,300 and 62,300 to between 67,700 and 73,100. **These gains cannot be assigned to the code.**
The commits did not alternate, they ran on different machines three hours apart, and the later runs added the
ahead-of-time cache and the touching of memory. The earlier generators' heap sizes were not recorded.

A rehearsal at 9b0080b chose the settings: 16 machines of 3 cores, 847,000 ops/s, and one run each, in this order. None had
a violation.

| nodes | outage: mean | its worst second | 22 s after the heal: mean | restart until listening, median of 5 | replicas agreed |
| --- | --- | --- | --- | --- | --- |
| ahead-of-time cache | 768,000 | 545,000 | 832,000 | 4.0 s | 12.1 s |
| the cache and `event_loop_cpu` | 791,000 | 560,000 | 837,000 | 3.1 s | 14.4 s |
| neither | 791,000 | 602,000 | 833,000 | 3.3 s | 16.6 s |

- **`event_loop_cpu` gained nothing**, so it was not used. It keeps the node's other threads off the loop's CPU, but not the
  tunnel, and the pinned loop waited for its CPU longer than in the first run on most machines.
- **The cache changed no throughput.** It was kept because the replicas agreed sooner in both runs with it, which is weak
  evidence.
- **The first run on new machines was the slowest.** Its nodes took 15 s to listen instead of 5 s, presumably for the first
  touch of their pages. The large machines therefore wrote to their memory beforehand. That gain was not measured alone.
- **Generators on machines of 2 cores were nearly saturated** at 106,000 ops/s each, which blurs this comparison. About 0.8
  cores went to the tunnel and the kernel, so we also did not put two generators behind one tunnel.

In the second half of the large outage, a surviving machine spent 0.7 to 0.76 cores on its node and 1.1 outside it, and had
1.0 to 1.1 idle, on average. Machines with a network that costs no CPU time, and a faster first three seconds, are what remains.

### Refusals after the heal

`REPLICA_BEHIND` failures went on until the last node had rejoined, as on 900 nodes. A trace of their attempts showed
that they were overload. The only live replica was saturated, so its queue cost more than the penalty of a replica that is
not live. Reads went to the one that was catching up, were refused, timed out in the survivor's queue, and reported the
refusal as their cause. The client now keeps them in the queue and reports `OVERLOADED`. Catch-up also resent its own
traffic when it was slow, which fa1f976 fixed. At 4 million ops/s and c8acfe8, `REPLICA_BEHIND` fell from about 19,000 failures after the
heal to between 2,100 and 3,900, and the run on 105 cores had 6,900. Those were not traced. Overload remains too:
2.6 to 4 million operations were refused avoidably while the 25 restarted nodes caught up.

## 4,000,000 operations a second with default settings

**The question:** do nodes with default settings, on at most 256 cores, carry `full-rate-outage.yaml` with at most 0.01% avoidable
refusals? One machine of 32 cores carries a tenth of that rate, so it shows neither the load of the hottest keys on their last replica, nor
the batches that remain when each node has a hundred client connections. A quarter of the size runs first, and the full size only if that holds.

### Setting

`bench --generators 12 --external-faults` with `--threads 2 --max-operations 262144`, the parallel collector and four cores for each generator.
The nodes had what `cluster configure --insecure --emulate-wan` writes, the ahead-of-time cache, and no other option. `benchmarks/large-cluster/host.py` stopped them with
SIGSTOP, and at the heal restarted them as after a reboot. Each machine sent ten ICMP echo requests a second to random nodes' machines.

**The network alone exceeds the latency budget of a local read, 5 ms.** Its round trip was 2.5 to 2.9 ms at p50 and 17 to 31 ms at p99 before the load, and 4 to 7 ms and
23 to 49 ms under it. The hypervisor withheld 10 to 24% of the servers' time on average, and over half of the worst machine's. Rates and refusals therefore say something
about the store, and the share inside the budget says little.

### A quarter: the heal collapsed

21 nodes on machines of 3 cores, 1,000,000 ops/s and 15 million displaced sessions, at 2145a13d. The outage lasted from 7 s to 44 s of 75 s. Neither run had a violation.

| generator tick | outage: ops/s | its avoidable refusals | worst second after the heal | avoidable refusals in all | convergence |
| --- | --- | --- | --- | --- | --- |
| 1 ms | 960,000 | 737,000 | 261,000 | 10.5 million, 14% | 32.6 s |
| 10 ms | 963,000 | 633,000 | 237,000 | 6.7 million, 9% | 20.5 s |

The guess was that default intervals would saturate the tunnel, as they had at 2 million ops/s. It took 0.3 to 0.45 cores. What failed was the heal, for 15 to 20 s, which the earlier runs
had not shown. Profiles found three costs that grow with the backlog or with the number of rebooted nodes:

| cost | share | change |
| --- | --- | --- |
| The client routed each queued operation again every 100 ms | 66% of its loop, so it read few replies and the backlog persisted | The interval is at least 10 µs for each operation in progress. In `OverloadTest`, a backlog of 55,000 caused 954,000 timers in 2 s, and now under 250,000 |
| Each request walked all gaps of the rebooted nodes, seven times. The filter before the walk asked whether a limit lies in the gap of *any* origin, and the timestamp of every context from the outage does | about 40 of a survivor's 81% of a core; a get cost three times as much | `OriginIntervals` asks whether a limit lies in a gap of *its own* origin, with one binary search for each cap |
| Writes that waited for a starting peer were retried every 4 ms | 14% of a survivor's core | The interval is 20 µs for each waiting request, from 4 to 40 ms |

Left as they are: a restarted node replayed its log for 6 of the 8.5 s until it listened, and each shard's catch-up walks the whole row cache on the source's loop, 4 to 11% of a core.

### A quarter again

The three changes, and 32 nodes on 16 machines of 4 cores, because a single loop had been the limit. The tick was 1 ms, and the outage lasted from 5 s to 42 s of 68 s. The run had no violation.
Code and layout changed together, so the gain of each is known only from the profiles.

| | first run | this run |
| --- | --- | --- |
| outage: ops/s; avoidable refusals | 960,000; 737,000 | 977,000; 51,000 |
| worst second after the heal | 261,000 | 508,000 |
| avoidable refusals in all | 14% | 3.2% |
| convergence | 32.6 s | 32.7 s |
| timers in a generator that has a backlog, of its loops' time | 66% | 22 to 27% |
| gaps; parked writes, of a survivor's core | 40%; 14% | 6%; 3% |

What remained was CPU time. In the outage, the loops of na4 ran for 59% of the time and waited for a core for 31%, although a fifth of their machines was idle. The heal adds catch-ups and
recompilation to that. One machine of eu3 had lost 38% of its time to the hypervisor. On the returning machines the compilers took 1.4 of 4 cores for over 12 s, and each loop got half a core.
The sessions of a site then all waited for its saturated nodes, so the load of the other nodes fell too.

The last 6% for gaps would have grown fourfold with the cluster. `truncateFrontier` now walks one range of each origin, and `LostWriteCheck` ignores the dots of origins that have no skipped range. That was not measured alone.

### The full size

The quarter misses the limit on refusals, but it cannot show whether the costs that grow with the node count are gone, nor whether finer shares of the machines for each site relieve na4.

128 nodes ran on 64 machines of 4 cores, at 30b4229e: 8 at each site that fails, 18 at na4 and at eu4, 14 at eu3, 8 at sa2, and 10 at each of the others. The 48 generators had a tick of 20 ms, to save packets.
The second run used the same machines and a new cluster, and had the event loops at nice -10, so it is not a run with default settings.

```sh
# On the collector. Each generator has --generator I/48 --threads 2 --tick-us 20000 --max-operations 262144.
bin/causalkv bench --workload workloads/full-rate-outage.yaml --seed HOST:7400 --generators 48 --collector 0.0.0.0:7390 \
  --external-faults --start-at UNIX_SECONDS
```

| | default settings | loops at nice -10 |
| --- | --- | --- |
| ops/s before the outage | 4,036,000 | 4,029,000 |
| in its 37 s; its worst second | 3,843,000; 2,281,000 | 3,874,000; 2,669,000 |
| in the 26 s after the heal; their worst second | 3,328,000; 984,000 | 3,094,000; 1,248,000 |
| seconds below 3.8 million after the heal | 12 | 14 |
| `OVERLOADED`: before; in the outage; afterwards | 130; 3.6 million; 18.0 million | 100,000; 2.5 million; 23.8 million |
| replicas agreed | 29.3 s, proved within 30 s | 29.7 s, proved later |
| avoidable refusals: outage; whole run | 1.38 million, 0.9%; 19.4 million, 7.1% | 1.17 million, 0.8%; 25.2 million, 9.2% |
| violations | none in 321 million operations | none in 321 million |

The first run replayed 60.8 million sessions, with a rebind p99 of 1.2 s, and served 43,500 operations per node CPU second. Tokens had 119 B at p99. Visibility p99 was 0.73 s in the outage and 4.3 s over
the run. 0.9% of the steady operations were inside the budget. In the outage, 1.9% of all operations were writes to keys with one live replica, which must be refused.

**The answer is no**, on these machines. The [tuned nodes of da3a580](#three-runs-of-da3a580) had no such dip after the heal. They had long intervals, a shorter outage and no displaced sessions, and their restart was not a reboot.

- **The survivors have no slack.** In the outage a machine's two loops ran for 0.94 to 1.10 cores and waited for one for 0.55 to 0.65, so each was occupied for 75 to 88% of the time. The tunnel took 0.53 to 0.6 cores,
  interrupts 0.3 and the hypervisor 0.26 to 0.44. Serving requests was a third of the samples of a profiled loop at na4; peers, the log and sockets took the rest.
- **The heal takes the remainder.** A survivor's machine spent 0.4 to 0.5 cores in the compilers. Catch-ups took up to 15% of a loop's core, two thirds of it to walk the row cache, and change lists 5%.
  The gaps no longer show in its profile; `GapExchange` took 8% of a core on a returning node.
- **The returning nodes are short of CPU time too.** They listened after 2.0 to 6.8 s, and rejoined the frontier after 11 to 25 s. Their machines were 95% busy, 1.4 cores of it in the compilers, and 40 nodes left the frontier 44 times.
  All nodes together changed routes 4,700 times in 24 s.
- **Not explained:** 6 to 8 s after the heal the throughput was 30% of the offered rate, while the profiled loop still spent 60% of its usual time on requests. Operations that were queued for returning nodes are the guess; the clients' queues were not traced.
- **A wrong guess: the loops' priority.** At nice -10 they waited for a core almost as long, 0.53 to 0.61, and the heal was no better. About one core of each machine was idle meanwhile, so the wait may be the latency of waking a virtual CPU.
- **The network's round trip** was 1.8 to 2.2 ms at p50 and 10 to 15 ms at p99 before the load. In the outage it was 6 to 13 ms and 69 to 96 ms.
- **The generators had CPU time left** on average: their two threads took 0.8 to 0.9 cores, and 1.7 of 4 were idle. The hypervisor took half of the time of the slowest. Arrivals were late by 2.7 s at p99, nearly all after the heal, when sessions waited for up to 5 s.
- **The check took 15 minutes** on 8 cores, and needed 9 GB of swap beside 32 GB of memory.

Not tried: more cores, a tick of 1 ms at this size, one walk of the row cache for all shards, and a limit on the catch-ups that a busy source serves at once.

## 1,000 machines

900 nodes, 99 generators (one core each) and a collector, at 4ca7090: 120,000 ops/s, 1 million sessions, 2 million keys. The 375
nodes of both large groups were stopped for 20 s, then killed and restarted. The rate is low because nearly every request
was a packet of its own, and a one-core machine had saturated at 1,700 ops/s. The nodes ran with `tick_micros` 160,000 and
`failure_timeout_micros` 3,000,000. At the default tick, a site's aggregator would handle about 4,300 packets a second,
which we estimated to be this network's limit for one core. That was too cautious; see below.

| | before the outage | during it | whole run |
| --- | --- | --- | --- |
| successful ops/s | 122,000 | 118,000 | |
| p99, WAN included | 0.22 to 0.32 s | 0.4 to 1.7 s | |
| within the latency budget | 59 to 67% | 17% | 42% |
| token p50 / p99 | p99 46 B | 33 / 323 B | 33 / 323 B, at most 519 B |
| visibility p50 / p99 / max | | 72 ms / 1.8 s / 4.0 s | 55 ms / 1.1 s / 6.0 s |
| rebind p50 / p99 | | | 175 ms / 2.6 s |
| avoidable refusals | 0 | 5,755 | 19,602 of 14.6 million |

There was no violation in 19 million operations. The replicas agreed 28.7 s after the heal (confirmed at 42.2 s). With no load, a
node used 3.0% of a core in the quietest seconds and 3.5% on average, including one status request a second.

About 400 avoidable refusals a second went on until 43 s after the heal, mostly `REPLICA_BEHIND` (8,660) and `OVERLOADED`
(8,241). They had the same rate during the outage. The hottest key got an estimated 1,200 reads a second, and a machine
saturated at 1,700, so the likely cause is a saturated last replica, as [above](#refusals-after-the-heal). The run was not repeated.

### The aggregator at the default tick

One site had 75 nodes, and the eleven others one each, at f2bb755 and 3,000 ops/s. The site's aggregator was alone on a machine
of one core, and the other nodes shared six machines of 8 cores.

| role of that node | packets a second, each way | event loop | tunnel | visibility p99 |
| --- | --- | --- | --- | --- |
| member | 400 | 5% of the core | 9% | 138 ms |
| aggregator | 4,200 | 12% | 35% | 144 ms |

No operation failed, so the default tick is enough for sites of this size. The aggregator's work does grow with its site.
Reporting less often would delay visibility, and a tree within the site would need its own failover, so neither was built.

## The simulator

100,032 seeds from 0 at c3440c1, on 48 machines of 8 cores: no violation.

## 1,008 nodes on 120 machines

Eight or nine nodes share two cores. The tunnel takes 0.5 to 0.6 of them, and the hypervisor up to a fifth of a busy machine's
time. On such machines the event loops together ran for 0.6 cores, and each waited for a core for 43 to 87% of the time. Round trips
between machines stayed under 60 ms. These runs therefore test **nodes that are short of CPU time**, which the simulator does not model.
[The published figures](earlier-fault-performance.md#1008-nodes) are the last row below.

### The start

One run each. The rows add up, except the second. Times are from the last node's listening until all were ready.

| nodes | change | all serve after | route changes | takeovers |
| --- | --- | --- | --- | --- |
| 108 | none (4f07d97) | 41 of 108 after 36 s | 12,469 in 100 s | 525 in 105 s |
| 108 | only without the optimizing compiler | 79 after 43 s | 3,501 in 50 s | 196 in 60 s |
| 108 | only `PeerRouter` ignores its own and its peer's stalls; relays by index | 54 after 36 s | 199 in 50 s | 242 in 55 s |
| 108 | both, and takeovers, resignations and connection timeouts ignore the node's own stalls | 41 s | 236 | 85 |
| 1,008 | names resolve on threads of their own | 77 s | 834 | 260 |
| 1,008 | nodes that have never reported keep their rank; 256 accepts and more task time in an iteration; fewer [periodic messages](frontier-traffic.md) | 51 s | 1,143 | 109 |

The changes of the last three rows were not measured alone, and the last two rows ran on different machines.

- **Every reaction to silence added work.** A search for a relay sends about four times the packets of a healthy link, and a new
  aggregator opens over 100 connections. On a saturated machine all messages are late, so each reaction caused the next.
  `TickClock` leaves a node's own late ticks out of a silence.
- The first guess was a saturated tunnel. Connections opened in milliseconds; it was the loops that did not run.
- **Takeovers skipped every node that did not report.** In a starting site that is nearly all, so nodes of rank 14 to 41 took over
  at once. Afterwards the highest rank was 10. Longer delays for a starting site were written and dropped without a run: a site that
  has lost its first six candidates would have waited 6 s.
- By reading, not by measurement: a loop accepted 16 sockets and ran 64 tasks in a slow iteration, and a peer's name was
  resolved behind whatever computed on the two carriers of the virtual threads. Handshakes timed out 3,000 times in the first large start.
- One slow node of a new cluster stepped cluster time by 60 s. It took a queued status for a wall clock that was far behind.
- **Witnesses were hashed by shard**, so a node that had just joined asked up to 84 nodes for lists. In the simulator with 72 nodes,
  one node asked 53, and asks at most 24 now that its shards share witnesses. That change came after the last large run.
  An aggregator still needs 83 connections for its site and one for each other aggregator that there has been, about 46 in a start.
- The first counts of connections were too high, because the script numbered the nodes differently from the map. They are left out.

### `large-cluster.yaml`

The first large cluster ran it once, before the last row's changes: 1 avoidable refusal in 3.0 million, no violation, and a token
p99 of 46 B with and without the 40 stalled nodes. The last catch-up ended 9 s after the heal, but convergence was proved only after
18.5 s. `bench` rejected a round whenever the replies spanned more than a second, and made its first dump after the heal. Both
were changed, with no measured gain: the three later runs were no faster.

What those three showed, and what is still open:

- **All avoidable refusals came while both groups were stalled**, when most machines of na4, and some of eu3 and eu4, were 95% busy or more. The examples
  were keys with only one or two replicas left. Presumably a survivor was silent for long enough to count as down.
- **A slow aggregator takes its role back.** Its successor yields to its next view, so one node of eu4 took over 9 to 15 times in each
  outage. Letting an aggregator that has stalled resign was not tried.
- **The proof waits for the slowest node.** Samples of the collector's stack show polls of the watermarks that took 6, 10 and 7 s, and
  then 3 s for the comparison. In the third run no connection attempt was pending during that poll, so a node was slow to answer. Why is not known.

## Idle clients

The main job at 48,000 ops/s, with ap2's node dead and 5,000 idle Java clients for each node, against the same commit without both.

| idle client | operations per CPU second | avoidable refusals | connections of a survivor at the end |
| --- | --- | --- | --- |
| as it was: probes a failed site every 100 ms, and pings as fast after a rebind | 12,419 against 13,954 | 371,159 against 10 | not read |
| both intervals grow with its idle time | 12,656 against 13,271 | 144,063 against 2 | 5,100 to 10,001 |
| probes twice a minute, and rebinds only at its next use | [published](earlier-fault-performance.md#a-dead-node-and-60000-idle-clients) | | |

The first two rows are one pair each. The cost per operation hid the fault: the second row meets the target of 90%. The idle clients of six
sites had filled the survivors' 10,000 connections, so busy clients that needed a new one were refused. An idle client has no use for another
site. The price is that it follows neither the map nor a rotation of the token keys while its whole site is down.

The second published run with the dead node reported 52,135 lost writes and 159,764 divergent keys. The script had killed all twelve nodes for the
next run in the second in which their dumps failed, with 2.99 of about 3.37 million items read. `bench` named the failed dumps, but
also judged the partial contents. It should not; that is not changed.

One run without the dead node was lost with a generator's machine, and was repeated. Two more series were abandoned before their load began,
because the preload ended after the planned start.

## A busy home

The placement's balance holds on real processes for what it balances: the bytes that a node receives were 0.91 to 1.12 times the mean, where
0.95 to 1.07 was computed. The log's bytes, with their padding, were 0.72 to 1.35 times the mean. CPU time was 0.30 to 1.58 times the mean, but the
machines' speeds differ as much; the sites' means were 0.87 to 1.15.

## Details: Measured

[Performance](earlier-performance.md#separate-machines) has the throughput on separate machines, and
[journal/scale.md](scale.md) the conditions of the figures below. All data fit in memory.

| quantity | value | where |
| --- | --- | --- |
| bytes between nodes | 324 for each operation | 120 nodes at 4 million ops/s |
| bytes to clients | about 1,170 for each operation | the same |
| bytes to disk | 640 to 800 for each operation | 24 to 120 nodes; too short for deep compaction |
| reads that leave the session's site | 17% | 48 nodes |
| CPU of an idle node | 3.5% of a core | 900 nodes, with a tick of 160 ms |
| event loop of a nearly idle node, at the default tick | 5% of a core, and 12% for the aggregator | a site of 75 nodes |
| nodes that share a shard with a node | at most 9 | `placement --nodes-per-site 76` |
| nodes that a node has dialed, including aggregators, relays and witnesses | 113 at the median, and up to 339 | [1,008 nodes](earlier-fault-performance.md#1008-nodes), after three outages |
| convergence under load | proved after 15 to 45 s | 1,008 nodes on 120 busy machines, after an outage of 25 s; see [fault-performance.md](earlier-fault-performance.md#1008-nodes) |

## Details: Sizing sites for an outage

An outage does not load the survivors evenly. A site that holds the last live replica of a home serves all its requests.
In the default topology with both large groups down, na4, eu4 and eu3 sent 2.7, 3.2 and 1.8 times their usual bytes, and the
other four sites 1.1 to 1.2 times. `causalkv placement` shows each site's worst outage. Either [accept slower writes](../docs/topology.md#load-in-an-outage),
or list more nodes for such sites in
the [hosts file](../docs/deployment.md#a-cluster-on-separate-hosts). The measured layout is sized for that one pair of groups; to
keep the full rate through any pair, size each site for its own worst pair.
