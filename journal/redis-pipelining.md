# Pipelined Redis reads in session order

## Problem

A connection is a session, so each pipelined read must see everything that the results before it depend on. Reads of
keys at another node, or on disk, would take a round trip each.

## Options

| option | outcome |
| --- | --- |
| one command at a time | correct; a pipeline of 64 remote reads takes 64 round trips |
| overlap the reads under one context | wrong: the first may return a write whose dependency the second misses |
| always read a run as one multi-get | correct, since a causal snapshot is valid in every order; adds validation to reads that need none |
| one at a time while the node answers within the call, otherwise a multi-get (chosen) | |

Only the last was built. If a multi-get fails, its reads run alone, so one refused key does not fail its neighbors.

## Measurements

Three nodes on a shared 32-core host, 10,000 keys of 256 bytes, reads at one node. Native is one `ClientEngine` thread;
RESP is `redis-benchmark -t get -r 10000 -d 256` with `-c 16 -P 64` or `-c 50`. Thousands of reads a second, from
alternating runs; runs during which the load average rose above 100 are left out, since the native figure then fell to as
little as 18.

| cluster | native, 1,024 in flight | RESP, pipelined | native, 50 in flight | RESP, 50 connections |
| --- | --- | --- | --- | --- |
| plain | 781, 764, 439, 949, 727 | 616, 602, 556, 496, 462 | 233, 217, 189, 202, 351 | 60, 62, 56, 57, 49 |
| TLS | 730, 171 | 422, 264 | 151, 206 | 41, 28 |
| two nodes in the site, half of the keys at the other | 538, 803 | 634, 410 | 289, 223 | 64, 43 |

Pipelined RESP reached at least 51% of native in every pair. It costs the node's thread 1.6 to 1.8 µs a read, and over
half of the profile's Java samples are the row lookup that native reads share. Native connections prefetch rows for a
run of reads, which RESP does not do yet. Without pipelining, each read costs both sides two system calls, whereas the
native client multiplexes all sessions on one connection.

## Why pipelined writes do not overlap

A client that pipelines `SET message` and `SET listing` relies on their order, so a reader of the second must see the first, unless the first has failed.
These are 100 writes at eu1 of the 12 sites, to keys without a home, in the simulator. A reader took a snapshot of all keys every 20 ms.

| how they are sent | time, in 10 trials | trials in which the reader saw a write without one that it should follow |
| --- | --- | --- |
| one at a time, as a pipeline is | 11.2 to 12.9 s | 0 |
| all at once under one context, as `MSET` is | 0.24 s | 10 |
| 99 at once, then the last, which alone must follow them | 0.28 to 0.46 s | 0 |
| one atomic batch in one partition, as `HSET` and `MULTI` are | 0.03 to 0.24 s | 0 |

A dependency is a dot or a limit. A write's dot is final only at its commit, because a retry at another origin gets another. The second write therefore cannot name the first
within the first's round trip. These ways around that were rejected on paper:

| option | why it fails |
| --- | --- |
| send the next write once the origin has logged the previous one | The gate shows a listed dot as committed, so a reader could see a write that is then aborted. If that write is retried, its dependents name the wrong dot. If the origin loses its disk, they depend on a write that never existed |
| name the previous write by key and version | If the Redis node fails before that write is stored, its key is refused to every reader of the later ones until it is rewritten |
| give all writes a dependency on a future limit, and require positions below it | A write that misses the limit must fail although its key is writable (P4). The session's reads wait for the frontier, and a cap below the limit hides the writes for a whole outage (P3) |
| overlap only within one stream | Safe only if an abort, a resubmission and a collection each took the dependents along. Consecutive keys are rarely in one shard of a large cluster |
| prepare all writes, then commit them in order | Safe, in about three round trips. It needs a hidden state that no restart or resubmission commits, and an owner that decides it after the Redis node has failed: a transaction across shards |

The last two rows of the first table are the safe alternatives, and the manual names them. The port could also merge consecutive plain writes of one key into a batch by itself. That is not built,
and would not help distinct keys.
