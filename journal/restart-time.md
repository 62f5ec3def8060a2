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
own, and only the named subcommand is built. The two changes were measured together, in one run: the first line came after 1.3 to 2.1 s, but [the refusals](earlier-fault-performance.md#power-loss-at-all-sites) ended no sooner.

## Profiles in the ahead-of-time cache

By thread, the five restarted nodes took 86 to 95 CPU seconds in their first 25 s: 35 in the loop, 26 and 10 in the two compilers, and 8 in
cold reads. [An earlier attempt](jit-compilation.md#an-ahead-of-time-cache) judged method profiles by the start of an outage, where they do
nothing. At a restart they make the JVM compile the request path, without profiling code, while the node still waits for its peers.

The main job at 48,000 ops/s, shortened to 70 s with an outage of 25 s, so the heal weighs more than in the real one:

| | runs | per CPU second | servable inside the budget | started, s after the heal | all rows, s |
| --- | --- | --- | --- | --- | --- |
| no cache | 3 | 12,673 to 13,741 | 97.5 to 97.9% | 1.4 to 1.8 | 3.4 to 4.1 |
| profiles from a node of a loaded cluster | 1 | 14,227 | 98.4% | 1.0 to 1.2 | 2.9 to 3.1 |
| the same, trained with 20 times the thresholds of the optimizing compiler; a noisy host | 1 | 13,421 | 96.4% | 1.3 to 1.6 | 4.0 to 4.2 |
| **profiles from three nodes in one process** | 1 | 14,763 | 98.3% | 1.0 to 1.1 | 2.8 to 3.1 |

The runs with a cache also had some of the [changes to packets](cost-at-low-rates.md#packets-or-wake-ups), which gain little. Higher thresholds
were meant to shrink the compiled set, but the optimizing compiler took 22 s either way. One compiler thread fewer made that 30 s. The training in
one process needs no test tooling and takes a third of the time. The cache is now a default. Its earlier cost of 3% at the peak was not measured again.

## Changed rows from the row cache

A source flushed its store and then scanned the shard for each returning peer, although it had every changed row in memory. It now walks
its ring from the last freeze before the outage, and falls back to the store if a changed row was evicted. The survivors' cursor threads went from 4.9 to
about 2 CPU seconds in the run above, most of which is anti-entropy. At 400,000 ops/s the disk still read 660 MB/s after the heal, so the guess that the
sources caused those reads was at best half right: the returning nodes read a row for each request, and then refused it as outdated. They now refuse first.
That last change was not measured alone.

## Details: Faster starts

```sh
bin/causalkv create-aot-cache
```

This runs three nodes under load on loopback, and stores their classes and the profiles of their hot methods in the JVM's
ahead-of-time cache, a file of 50 MB beside the jars. It takes about half a minute and needs write access to that directory.
From then on a node starts sooner, and compiles its request path before the first request;
[the journal](restart-time.md) has the figures.

The systemd unit runs the command after a node's first start with each version of causalkv or Java, and the image runs it
when it is built. So does `bench`, for its temporary cluster. With another supervisor, run it yourself after each upgrade.

A node starts without a cache that is missing, outdated or
damaged. The JVM also ignores it without compressed object pointers, as with ZGC or a heap of 32 GB or more. It then logs
errors with the tag `aot`, as it does for a damaged cache. To replace a damaged cache, delete it and run the command again.
