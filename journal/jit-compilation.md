# JIT compilation at starts and outages

## Problem

A node is one thread, and its compilers were not. CPU time by thread, in `two-group-outage.yaml` at 200,000 ops/s on 16
cores, showed two bursts. At the outage, the seven survivors' optimizing compilers took 7.5 cores for two seconds, and
the share of operations inside the budget was 0 to 2% for the two after it. After the heal, each restarted node compiled
for about 14 CPU seconds. Earlier notes had guessed both, but the host was too busy to show them.

The first burst is deoptimization. Until an outage no context has a cap, no reply is a failure and no entry is a
requirement, so the compiler replaces those branches with traps. The outage hits them all within half a second, and the
request path falls back to the interpreter just as the load doubles.

## Attempts

Compiler time is the total of one node from its start, with different options on the nodes of one cluster (two nodes for
each of the first three rows; marketplace at 300,000 ops/s). The other columns are single runs of the outage.

| options | compiler time | compiler cores at the outage | inside the budget, seconds 1 to 4 of the outage |
| --- | --- | --- | --- |
| the JVM's defaults | 14.7 s | 7.5, then 2.8 | 29, 0, 2, 30% |
| trap limits of 0 | 14.1 to 14.9 s | 1.5, then 0.5 | 38, 87, 88, 91% |
| trap limits of 0, smaller inlining limits | 8.9 s | | |
| **no branch profiles, smaller inlining limits** | 8.1 to 8.7 s | 2.6, then 1.3 | 30, 76, 81, 93% |
| trap limits of 0, much smaller inlining limits, unchecked Netty buffers | 7.3 to 7.5 s | | |
| only the first compiler | 2.0 s | | |

The first two outage runs used ZGC and left the generator's options alone; the third used the serial collector and
changed the generator's too.

- **Smaller inlining limits** cost nothing that could be measured: 784 against 779 ms of the event loop a second at
  400,000 ops/s of `peer-comparison.yaml`.
- **Trap limits of 0** were the default for a few minutes (f829f9b). The same limit also guards intrinsics, so
  capturing lambdas were allocated through the runtime. That was about 10% of a profile.
- **No branch profiles** (`-XX:-C1ProfileBranches`) keeps the intrinsics. It removes only some traps, since the interpreter
  still profiles: a log showed 128 deoptimizations of one node in the outage's first two seconds, many for types. In four
  side-by-side runs at 250,000 ops/s its event loop took 354 to 432 ms a second, against 547 to 580 with branch profiles
  and 424 to 466 with trap limits of 0. Nodes with the JVM's defaults took 441 and 532, so the noise is large.
- **Only the first compiler** made the event loop about 40% slower. It remains the choice for crowded local clusters.
- **Three compiler threads at nice 5.** On starved survivors the compilers took 40 to 60% of the CPU, and nodes left the
  frontier. With the threads reniced to 10, none did. Each is measured alone [below](#compiler-threads).

## The remaining deoptimizations

The figures from here on are from 8-core AMD EPYC virtual machines whose speed varied by a third within minutes. Unless
stated, the topology is `seven-sites.yaml` with the nodes on five cores and the generator on three, and the workload is
`two-group-outage.yaml` at 100,000 ops/s with a tenth of its keys and an outage of 10 s. Shares inside the budget count
successes only. No run had a violation.

`-Xlog:deoptimization=debug` gave these counts for the busiest survivor and for the generator, in one to three runs each.
A minus sign turns an option off.

| options | node | generator | what remains |
| --- | --- | --- | --- |
| only `-C1ProfileBranches` | 128 in the earlier log above | 66 to 90 | branches that the interpreter had profiled |
| `-ProfileInterpreter`, `-ProfileExceptionHandlers`, `-UseSwitchProfiling`, and preloaded classes | 114 | 41 | casts, type switches and receivers of calls |
| and `-C1ProfileCheckcasts`, `-UseTypeSpeculation` | 64 to 69 | 35 to 40 | receivers of calls: a requirement is the second type of entry |
| and the ahead-of-time cache | 55, 40 of them in the first 3 s | | the same, and the lambdas of a handoff |
| the second row with `-UseTypeProfile` and `-UseTypeSpeculation` | 15 | 6 | unresolved constants and unlinked lambdas |
| the same without preloaded classes | 25 | 9 | also uses of classes that are not initialized |

Five alternating runs of each version, on two machines, with 35 s of warm-up. Each cell has the median and the range.

| version | inside the budget: second 2 | second 3 | second 4 | second 5 | nodes' cores in second 2 |
| --- | --- | --- | --- | --- | --- |
| 982c356 | 67% (47 to 86) | 88% (79 to 100) | 98.4% (88.6 to 100) | 99.1% (91.4 to 99.5) | 3.9 (3.4 to 4.2) |
| with the options of the third row | 83% (47 to 93) | 96% (93 to 100) | 97.5% (86.4 to 99.4) | 99.7% (98.7 to 99.9) | 3.5 (2.2 to 4.2) |
| **and preloading** (40449ad) | 81% (75 to 91) | 97% (87 to 98) | 99.3% (96.2 to 99.9) | 99.0% (98.1 to 99.1) | 3.4 (2.9 to 3.5) |

The gain is in the second and third seconds. From the fourth on, all versions are at the level that these machines
reached before the outage, 93.7 to 99.8%. Preloading alone is within the noise, except that it had no very bad run.

- **Preloading** (`ClassPreloader`) was expected to remove every trap for an unloaded class, and removes only those for an
  uninitialized one. A `new` also traps while its entry in the constant pool is unresolved, as does a lambda or a string
  concatenation that is not linked. Moving the rare branch into a method of its own avoids that, and removed the two such
  traps from the client's decoding of replies.
- **No type profiles** gave 84, 89 and 94 to 97% in the first three seconds (80, 80 and 96% in a run with logging). It
  cost 9 to 30% of the operations per CPU second in six runs of the closed loop, so it was not adopted.
- **The backlog is not the cause** of the slow seconds at this scale. The rebind p99 was 0.75 to 0.9 s in most runs of
  every variant, of which 0.5 s is the silence that a client waits for. A second wave of traps comes with the first cap,
  1 s into the outage, and the share inside the budget recovers when the compilers finish. The client's rebind logic
  was left alone.

### Cost in the steady state

Consecutive runs differed by more than any of these options. Two clusters therefore ran the closed loop of
`peer-comparison.yaml` at the same time, each on four cores of one machine, and changed sides after each run. The figure is
the ratio of operations per CPU second in a pair, with its standard error.

| variant | compared with | pairs | ratio |
| --- | --- | --- | --- |
| the options of the second row | the old options | 15 | 1.02 ± 0.02 |
| the options of the third row | the old options | 6 | 1.01 ± 0.02 |
| the same with the ahead-of-time cache | the old options, no cache | 12 | 0.97 ± 0.01 |
| the cache | no cache | 11 | 0.98 ± 0.03 |

The options cost nothing that could be measured. The cache probably costs about 3%, for a reason that was not found.
`bench` created it by itself at first (a08c3a3); now only `bin/causalkv create-aot-cache` does.

## An ahead-of-time cache

One node was restarted on a copy of its disk, on an idle machine, without touching its heap. Three alternating runs each:

| time to listening; CPU time | empty disk | after 10 s of 100,000 ops/s |
| --- | --- | --- |
| no cache | 1.3 to 1.8 s; 2.7 to 3.7 s | 2.2 to 4.1 s; 5.1 to 7.6 s |
| cache with method profiles | 0.74 to 0.86 s; 1.8 to 1.9 s | 1.3 to 1.5 s; 3.3 to 3.7 s |
| **cache, profiles not used** | 0.73 to 0.79 s; 1.4 to 1.6 s | 1.2 to 1.7 s; 3.0 to 3.9 s |

- **Under load the gain is within the noise.** With four restarts on six cores, nodes listened after 3.1 to 3.7 s with the
  cache and 3.6 to 6.1 s without (two runs each, one machine). With two restarts it was 2.1 to 4.7 s against 2.1 to 6.2 s.
  In one trace with the cache, the store was open after 0.9 s, and the replay of the log took the next 1.9 s.
- **Profiles from a training run under load with an outage** left 69 deoptimizations, and the shares inside the budget
  were 77, 66 and 87%, as without them (one run, with only `-C1ProfileBranches`). The cache therefore has no profiles,
  and its training needs no load: `AotTraining` runs three nodes in one process.
- **Creating it takes 15 s**, on two cores as on eight. On two cores it shortens the start of 12 nodes from 24 to 29 s to
  16 to 19 s, and the demo from 91 to 78 s (one run each). A first start would therefore lose more than it gains.
- **A rejected cache is easy to miss.** Seven runs measured nothing, because `-UseTypeSpeculation` had not been set in the
  training run and the JVM dropped the cache. `-Xlog:class+load` shows whether it is in use.
- **A damaged cache crashed the JVM**, when 20 MB in its middle were zeroed. With `-XX:+VerifySharedSpaces` the node
  starts without it, and an intact one costs about 50 ms more (one run). Truncated, random, empty and outdated files, ZGC
  and the flight recorder all gave a normal start without the cache.

## Refusals after a heal

They follow the CPU that is left for the new JVMs. With two of seven nodes restarting on six cores, most runs had none
or one. With four on five cores, which stay saturated for 15 s, identical runs had from 200 to over 100,000. In a profile,
the survivors' event loops spent no visible time on transfers. A restarted node's was 70% in the interpreter in its first
two seconds, and its compilers took half of its CPU time.

**A slow start in the client** was not adopted. It added 250 ms to the cost of a node that had just returned, decreasing to
0 over 10 s, so that reads moved to it gradually. Avoidable refusals in alternating runs:

| machine | with it | without it |
| --- | --- | --- |
| 1, at 70,000 ops/s | 411; 6,361; 1,744 | 4,820; 23,845; 9,857 |
| 2 | 6,366; 65,041 | 7,393; 14,693 |
| 3 | 868; 0 | 1,182; 236 |
| 4, nodes on six cores | 128; 9,673 | 8,865; 4,861 |

It was better in seven of nine pairs, but had the worst run and a larger sum, mostly lowered the share inside the budget 10 to
15 s after the heal, and would also apply to warm nodes after a partition. It deserves a test on a quiet machine.

## Compiler threads

Two of seven nodes restarted on six cores, without the cache. Three alternating runs on each of two machines; times are
from the heal, for the later of the two nodes.

| options | in the frontier, s | convergence, s |
| --- | --- | --- |
| **three threads at nice 5** | 7.0, 7.5, 5.0; 4.1, 6.8, 5.7 | 7.5, 8.4, 5.5; 4.7, 7.6, 6.8 |
| three threads at nice 0 | 7.9, 8.5, 6.1; 4.5, 6.6, 6.6 | 9.1, 9.7, 7.2; 4.7, 7.7, 6.9 |
| twelve threads at nice 5, the JVM's number on 16 cores | 8.0, 9.2, 8.7; 8.5, 7.8, 6.6 | 9.0, 10.1, 9.6; 9.9, 8.7, 7.5 |

Nice 5 gains about 0.7 s, which is within the noise of one run, and three threads gain about 2 s. Neither changed the
seconds after the outage measurably. Two threads were no better than three: 40,701, 30,010, 822 and 0 avoidable refusals,
against 7,393, 14,693, 1,182 and 236.

## Branch profiles, once the training has an outage

At 48,000 ops/s the compilers took a fifth of the main job's CPU time. A restarted node optimized 1,645 methods, nearly all because the training had, and a tenth of that code runs only at a start.
The loop spends most of its time on cache misses after each sleep. Without branch profiles its code has every branch that never runs in between.

Variants ran side by side in one cluster, each with a cache from its own training, on a host with a load of 70 to 110. Five nodes restarted. Each loop's time is divided by that node's share in a run without variants, after which
nodes of one variant agree to about 2%. Figures are for two runs with the variants rotated.

| variant | optimizing compiler of a restarted node, s | healthy loop, against the first row |
| --- | --- | --- |
| as it was | 9.1; 7.4 | |
| eight times the thresholds, also in the training | 5.9; 5.4 | +6%; +9% |
| and no loop optimizations, and no optimization of the JDK's class generation | 5.2; 4.6 | +5%; +8% |
| eight times the thresholds, with branch profiles | 5.9; 4.9 | -5%; 0% |

So branch profiles alone save about a tenth of the loop, and high thresholds give half of that back: code that runs once a poll stays in the profiling tier for a minute. Three times the thresholds were as good in a third run.
With the training below, two more runs gave:

| variant | optimizing compiler of a restarted node, s | healthy loop | all threads of that node |
| --- | --- | --- | --- |
| the old options | 6.5; 9.3 | | |
| **`bin/aot.options`** | 5.1; 7.2 | -5%; -4% | -9%; -11% |
| and profiles of casts | 5.0; 7.6 | -8%; -4% | -9%; -9% |
| and smaller inlining limits, without loop optimizations | 3.7; 5.1 | -2%; 0% | -15%; -18% |
| and Netty's pooled allocator, without the check for use after release | 4.9; 7.0 | -7%; -7% | -11%; -9% |

The smaller limits win for a minute and lose for ever after. The check for use after release stays, since a bug would otherwise send another request's bytes.
The JVM's default inlining limits and type speculation were each about 10% worse, in one run whose trainings were short of CPU time. AVX2 only, and deeper prefetching in allocation, changed nothing.

**The training matters now.** It stopped one node, and the main job then had 1,024 deoptimizations on 12 nodes after the heal, many in the request path: two nodes that reboot together publish skipped ranges, which one does not.
It now cuts off two of five nodes and reboots both. Three nodes then had 212, which is hardly fewer for each, but most were for types and outside the request path. The survivors' optimizing compilers took 19.6 s against 14.5 s with the old training, and about as much as
with the old options with the new one. Dependency markers still cause traps in an outage; merging sessions in the training did not produce enough of them.

At 26,000 ops/s a node, with five sites on 8 cores and two restarts in 36 s, one pair of runs showed no gain: 51,300 operations per CPU second against 51,600 with the old options, and no avoidable refusal in either.
The caches are warm at that rate.

A node without the cache keeps the old options, because nothing has shown it the branches of an outage.

## A cache that was trained with other options

A cache that was trained with `-XX:-ProfileExceptionHandlers` crashed the optimizing compiler of Temurin 25.0.3 at the start of nodes that ran with `-XX:+ProfileExceptionHandlers`, in
`ciMethodData::exception_handler_bci_to_data`. That was a launcher of one version with the jars of another. The training and the nodes must both read `bin/aot.options`.
