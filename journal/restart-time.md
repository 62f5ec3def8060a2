# The seconds after a heal

## Problem

The budget counts a node as live from the instant of its heal. Until the five restarted nodes serve, about a quarter of all
operations miss it, so each second of a restart costs 0.14% of the main job. The target leaves 1% for everything.

## Attempts

One run each at 48,000 ops/s on 32 cores. The first had an outage of 60 s, and the others one of 25 s. Other changes landed between
the runs, among them [keys before values](keys-before-values.md) before the last, so no row isolates its change.

| | inside the budget in seconds 1 to 6 after the heal, % | nodes' cores in the first three |
| --- | --- | --- |
| heap not touched | 80, 77, 73, 68, 94, 91 | 10, 14, 15 |
| libraries loaded in parallel, heap committed at once by another thread | 74, 75, 67, 90, 97, 98 | 15, 15, 20 |
| the same with the ahead-of-time cache, and a scheduler slice of 0.5 ms for the loop | 77, 69, 68, 88, 99, 99 | 14, 15, 18 |
| the cache, and the heap committed just ahead of its use | 79, 68, 63, 91, 99, 99 | 14, 16, 21 |

- With the cache a node listens 1.1 s after the heal and has joined after 2.1 s. The share does not recover until its rows have arrived,
  at 3.1 s, and is worst in between, when requests reach a JVM that has compiled nothing. The cache therefore stays optional.
- The guess that committing the heap caused the 14 cores was wrong: pacing it changed nothing. It is kept because it also spares an
  idle node the memory.
- The shorter slice cut the loop's wait for a CPU from 35 to 28 ms a second, which is not worth a native call.
- Clients now return to their site along a cubic ramp, and the row cache commits 128 MiB ahead instead of eight times its use.
  Neither was measured alone.

The fault and the heal together still cost about 1.2 s of traffic, or 0.7% of the run.

## A power loss at all sites

With 24 simulated nodes, which spend no CPU time, reads resume 0.9 s after the start and writes after 1.7 to 1.9 s. Real nodes need
3 to 5.5 s from `event=started`, probably because five seconds of waiting requests reach code that is not compiled yet.

We expected the ahead-of-time cache to halve the time before that. Alone it gained nothing over 305a098: 5 s without service, and 5 s of
refusals. `bin/causalkv node` took 2.2 to 2.7 s to reach the node's first log line. About 1.3 s of CPU time built the parsers of all
24 subcommands, and 1.1 s ran the JVM that sizes the node. Giving that JVM the node's cache gained nothing, so it has a small one of its
own, and only the named subcommand is built. The two changes were measured together, in one run: the first line came after 1.3 to 2.1 s, but [the refusals](../docs/fault-performance.md#power-loss-at-all-sites) ended no sooner.
