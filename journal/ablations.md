# Each speed change by itself

Several changes had been measured only in groups, or not at all. Here each one is removed alone from 982c356,
or from 943a6b1 in setups A, B, O, W and E.

## Method

A temporary build had a switch that restored the old code of each change. It ran on 8-core AMD EPYC virtual machines, with
the nodes and the generator on one machine, at a fixed offered rate. No run had a violation.

The CPU time of an operation differed by up to 30% between identical runs, which hides most of these changes. So there
are three kinds of comparison:

- **Switched.** All processes of one running cluster changed to the next variant at the same instant, every 160 ms for
  CPU time and every second for latency, in a new random order in each cycle. The first quarter of each period was
  discarded. Old and new code are then both compiled, and an effect that lasts longer than a period is not seen.
- **Side by side.** JVM options and data layouts differed between the three nodes of one cluster, and rotated between runs.
- **Alternating** whole runs, for the rest.

| setup | load | runs |
| --- | --- | --- |
| P | `peer-comparison.yaml` at 250,000 ops/s; three sites, two cores each; 4.0 to 5.3 µs of the event loops an operation | 9 of 140 s, switched |
| M | `marketplace.yaml` at 200,000 ops/s on `three-regions.yaml`; 5.7 to 7.2 µs | 10 of 140 s, switched |
| H | `hot-key.yaml` without its faults, otherwise as M; 4.9 to 6.4 µs | 3 of 100 s, switched |
| L | as M at 250,000 ops/s, which gives a node the request rate that twelve have at a million | 10 of 90 s, switched |
| T | `marketplace.yaml` at 50,000 ops/s on the twelve sites, `--key-scale 0.2` | 5 of 60 s, switched |
| S | as P | 9 or 15 of 25 s, side by side |
| D | as L; the nodes write 120 MiB/s | 3 of 45 s for each variant, alternating |
| A | `peer-comparison.yaml` at 250,000 ops/s on the unchanged `three-sites.yaml`, two cores a node | 5 of 20 s for each variant, alternating |
| B | `marketplace.yaml` at 150,000 ops/s on `three-regions.yaml`, two cores a node, `--storage-memory 3g --warm-up 30` | 10 of 20 s for each variant, alternating, on two machines |
| O | `two-group-outage.yaml` at 48,000 ops/s on the twelve sites | 6 of 50 s for each variant, alternating |
| W | `marketplace.yaml` at 120,000 ops/s on `three-regions.yaml`; one node shares its only core with nine busy loops for 14 s | 4 of 20 s for each variant, alternating |
| E | the outage of O for 35 s, with 400,000 ops/s offered and `--max-operations 256`. Of 16 million operations, 11.5 million are judged failures, at least 1.5 million of them writes | 3 histories, each checked 4 times with each variant, alternating |

A, B and O use `--key-scale 0.2`, and W and E use 0.1. In a trial pair of W the busy loops hardly slowed the node, and it
is left out; it had no refusal.

P and S use `three-sites.yaml` with round trips of 100 ms in the map and `--no-wan-delay`. With its own round trips of 0,
clients did not prefer their own site at that commit, and the first node needed about twice the CPU time of the third. Trial
runs with that topology, with longer periods, or with a saturated generator were too noisy and are left out.

## Results

Each figure is what happens **without** the change, so a positive CPU figure is the change's gain. CPU is the event
loops' time for an operation unless stated, as the mean of the runs with their range. "Budget" is the share of operations
inside the latency budget. Two standard errors are about 0.8% in P, 0.7% in M, 1.1% in H, and for the budget 0.5 points in
L and 2 in T. For A, B, O, W and E a figure is the median of the runs with their range, against the same with the change.

| change | without it | verdict |
| --- | --- | --- |
| the gate decides from fields of one object | P +0.3% (-2.6 to 2.0), M -0.4% (-1.4 to 0.6), H +0.2% (-0.1 to 0.5) | noise |
| no store lookup above the settle frontier | P +2.5% (1.2 to 3.5), M +2.5% (1.1 to 3.8), H +0.9% (-0.5 to 1.7) | gain |
| a superseded version is dropped unstored | P +0.4% (-0.7 to 2.5), M 0.0% (-2.0 to 2.6), H -0.4% (-1.2 to 0.1) | noise |
| sort keys in an array of their own | the search alone: P +0.7% (-0.3 to 1.8), M +0.1% (-1.2 to 1.5), H +2.4% (1.1 to 3.8). With no array at all: S +0.8% (-5.9 to 7.0) | gain for a hot key only |
| the search starts at the newest element | P +1.4% (0.1 to 2.6), M +0.5% (-1.1 to 2.5), H +1.4% (0.6 to 2.9) | small gain |
| gets prefetch the unsettled table | P -0.7% (-2.4 to 1.4), M -0.6% (-2.1 to 1.0), H -0.1% (-1.6 to 1.9) | none, or a small loss |
| settling prefetches the unsettled table | P +0.5% (-0.7 to 2.4), M 0.0% (-3.7 to 1.9), H +1.0% (0.2 to 2.0) | noise |
| gets prefetch at all: rows and table, with the second decoding of keys | P +3.2% (1.3 to 5.3), M +3.2% (1.1 to 5.5) | gain |
| merges prefetch their rows | P +3.5% (2.0 to 4.8), M +3.4% (1.5 to 6.0) | gain |
| settling steps of three times the arrivals, against a fixed 1,024 | P -0.5% (-1.7 to 0.5), M -0.9% (-2.6 to 0.8), L -2.5% (-6.5 to 1.2). Budget: L -0.2 points (-1.8 to 1.5), T +1.1 (-1.8 to 4.4) | costs about 1%; latency is within the noise |
| the same, against 1/128 of the table (c8acfe8) | L +0.7% (-3.4 to 4.4). Budget: L -0.1 points (-2.4 to 1.3), T +0.9 (-2.9 to 3.3) | noise |
| the loop wakes when a batch is durable | P -2.6% (-5.4 to 0.3), M -3.3% (-4.2 to -1.2). Write p50: L +2.1 ms (1.7 to 2.5), T +0.9 ms (0.5 to 1.2). Budget: L -1.3 points (-3.0 to 0.5), T +1.6 (0.1 to 2.8) | 3% of CPU for 1 to 2 ms a write |
| the generator draws 16 sessions at a time | the generator's CPU: P +11.5% (10.0 to 12.7), M +9.9% (6.8 to 14.1) | gain |
| huge pages for the heap | S -1.1% (-14.2 to 4.1), median +0.1% | noise |
| huge pages for the row cache | S -0.2% (-2.8 to 3.2) | noise |
| compact object headers | S -3.1% (-34.0 to 5.6), median -1.6%. Time in garbage collection +13% (-25 to 48) | noise |
| `WritePacer`, against unpaced writes of 1 MiB | D budget 95.1 to 97.4%, against 95.7 to 98.3% with it. With the disk limited to 220 MiB/s, 73.8 to 83.1% against 70.5 to 87.1% | noise |
| staggered checkpoints | D budget 97.5 to 98.7%, against 95.7 to 98.3% | noise |
| capped contexts without temporary sets (2c59a69) | +2.8% (2.2 to 3.9). P's load at 150,000 ops/s and `--key-scale 0.2` on the unchanged topology, with one site down; 3 runs, switched every 400 ms | gain in an outage |
| `ScanCache` | the nodes' whole CPU time +50% (48 to 53). `scans-and-multi-gets.yaml` without faults on `three-sites.yaml`; 3 runs, switched every second | gain |
| the prefix filter, in the same runs with `ScanCache` off | the nodes' whole CPU time 0 to 3% lower. Local read p99 18 to 37 ms, against 10 to 16 | no gain in CPU; a shorter tail |
| large values: slices; buffers that grow once; a cursor that adds up sizes first | p99 in ms beside large values, as the median of 6 alternating runs of `bench-operations`. Gets 3.3, 3.9 and 3.6, against 3.6 (2.6 to 5.3). Puts 14.2, 14.8 and 14.6, against 11.6 (10.0 to 21.1) | each within the noise |
| overload: a wait that shrinks; no retry meanwhile; growth by 1/16; shedding without decoding | thousands of successes a second: 98 to 115, 95 to 117, 97 to 108 and 89 to 101, against 99 to 110. Local read p99 0.8 to 1.4 s, against 0.8 to 1.2. 216,000 offered to three nodes with a core each and only C1; 3 alternating runs | each within the noise; the last may gain 8% |
| checker: parallel links; a primitive merge heap; prefetching in the filter | 32 to 47 s, 34 to 42 s and 35 to 46 s, against 29 to 45 s. `CheckerBenchmark` with 30 million operations; 5 alternating runs | each within the noise |
| the client prefers its own site in a tie (53c0e59) | A: the busiest node's whole CPU time is 1.85 times the least busy one's (1.32 to 2.51), against 1.09 (1.07 to 1.24). The sum is 1.76 cores (1.49 to 2.03), against 1.72 (1.60 to 1.88) | gain in balance; the sum is within the noise |
| the cache in the judgement of refusals (b953405, [scale.md](scale.md)) | E: counting the refusals takes 3.9 s (3.0 to 6.0), against 1.2 s (0.8 to 2.0). The whole check takes 37 s (33 to 47), against 38 s (31 to 45) | gain in that step; within the noise of the whole check |
| a shed request moves without the retry budget (3c69ecd, change 1 in [fault-targets.md](fault-targets.md)) | avoidable refusals: O 1,131 (16 to 34,365), against 1,371 (86 to 4,243). W none in any run, against none in three and 21,422 in one | within the noise |
| the row cache commits its pages early, against 16 MiB ahead of the tail (21e48e0) | B budget 95.6% (75.8 to 98.7), against 95.2% (90.4 to 98.6). In a run's median second, 98.5% (96.0 to 99.5) against 98.9% (95.8 to 99.5) | within the noise |
| the same, against no background commit of the ring's pages | B budget 93.1% (90.2 to 95.1), against 95.2% (90.4 to 98.6). In a run's median second, 95.0% (93.0 to 96.4) against 98.9% (95.8 to 99.5) | gain in the median second; whole runs are within the noise |
| status polls during the warm-up, against a first poll 2 s before time 0 (eb8bd88) | B budget in the second after that poll 93.4% (89.1 to 98.5), against 99.0% (96.6 to 99.9). In the first three measured seconds, 92.4% (84.0 to 97.0) against 90.5% (62.2 to 95.1) | the dip is real, but ends before time 0; the measured seconds are within the noise |
| history chunks of 160 KiB, against 640 KiB (a62d06e) | A: the generator's delay at p99 is 5.5 ms (3.2 to 15.4), against 4.9 ms (3.0 to 26.2). With the later preallocation of chunks off in both, 3.7 ms (2.8 to 14.8) against 4.3 ms (2.5 to 101.9) | within the noise |

## Conclusions

- Of the three changes of 31871ae, only the saved store lookup is a measurable gain. The profile's 10% of pointer chasing
  was a poor predictor.
- Prefetching pays for the row cache and for the generator's sessions, and not for the unsettled table. Its entries are
  recent, and so presumably still in the processor's cache. Both prefetches of that table, for gets and for settling, were
  removed in 9b0080b.
- The present rule for settling steps does not lower the share inside the budget: it is within 0.6 points of c8acfe8's at
  the same request rate for each node. Small steps were not shown to improve latency over steps of 1,024, either.
- The early wake-up helps while cores are free. In T, where twelve nodes and the generator share eight, the share inside
  the budget was higher without it in all five runs, although by less than the noise of the periods.
- Huge pages were in use (`AnonHugePages` covered the heap), yet neither they nor compact headers changed the event loop's
  time. S resolves about 2% for the first and 5% for the second. Its two extreme values are from one run.
- `WritePacer` showed no gain with three nodes on a disk. With the limit, both variants lost most of the budget for
  stretches of up to 13 s, presumably during compactions, which that commit does not pace.
- Without the preference for the own site, the first node needed 1.3 to 2.3 times the mean CPU time of the other two.
- The cache of the judgement saves under 3 s in the median, so it can explain little of a check that takes minutes.
- The move of a shed request applied to at most 1,300 attempts in a run of O, and to 4,100 to 12,000 in W. The two runs of O
  with over 30,000 refusals lacked the change, but it would have applied to only 7 and 1,298 attempts in them, and the
  generator's own delay was 0.8 and 1.4 s at p99. The isolated test in `OverloadTest` remains the only evidence of its gain.
- Committing the row cache's pages on another thread helps while the cache first fills. Doing it early adds nothing measurable.
- In B, every variant had a lower share inside the budget in the first three measured seconds (medians of 89 to 92%) than in
  its median second (95 to 99%). The first status poll is therefore not the cause, which was not found.

## Limits

The event loops were at about half of a core or less. At saturation batches are longer and the fixed costs count for less, so
the gains for each operation may be larger there. Twelve nodes on one disk at a million operations a second, for which
`WritePacer` and the staggering were written, do not fit these machines.

In A and B, single stalls of 0.1 s or more decide a run's tail, and the generator's two threads have only two cores. A
cannot resolve a pause of 1 ms, which is what the smaller chunks were meant to remove.
