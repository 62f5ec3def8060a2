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
  frontier. With the threads reniced to 10, none did. The gain of nice 5 and of the thread count was not measured alone.

## Not tried

An ahead-of-time cache with method profiles from a run that includes an outage could remove both the traps and about a
second of each start. It needs a training run under load in every build.
