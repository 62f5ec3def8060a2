# The history checker

## Problem

Every answer of a benchmark must be checked: up to 200 million operations from 200,000 sessions, in minutes. The
published checkers keep a vector clock per operation with one entry per session, which is 160 TB at that size. Sampling
would miss the few stale reads that a failover produces.

Two facts make our problem easier than theirs. The store names the arbitration order (the versions), so it need not be
searched for. And a read of version v is stale exactly if some newer write of its key is in its causal past, which is a
reachability question about a known, usually recent, set of writes.

## Options

| option | result |
| --- | --- |
| a vector clock per session | not built: 200,000² entries |
| a backward search from each read, pruned by timestamp | not built. It is cheap while staleness is 100 ms, but in a partition with two live sides each search covers its whole side back to the start of the partition, which is quadratic |
| that search, pruned by per-site clocks | not built. It fixes the partition, but not a write that was lost with its site just before later writes from that site became visible: nothing prunes, for the whole outage |
| per-site clocks as a filter, then forward bit-parallel reachability | chosen. One exact algorithm, whose worst case is (stale versions / 512) sweeps of the outage |

## Algorithm

1. `WriteIndex` sorts the writes by key and version, and `Sources` resolves each read to its write.
2. `TopologicalSorter` merges the recorders by time, moves a write forward if a reader ended before it, and finds cycles.
3. `SuspectFilter` carries a 64-byte clock (the highest timestamp from each of 14 classes of sites) along causality. It
   verifies that timestamps increase, and clears each read whose newer writes are all above its clock.
4. `ReachabilitySweep` gives one bit to each (key, version) that a remaining read returned. It carries 512 bits at a time
   from the first newer write to the last such read. Batches hold versions of similar lifetime, and run in parallel.

A refused read goes through steps 3 and 4 as a read of the version that a reachable replica held. If that would be stale,
the refusal was necessary.

## Speed

`CheckerBenchmark` on 8 cores of a 32-core AMD EPYC virtual machine that other jobs were using; single runs, so only
large differences mean anything. 200,000 sessions, 1,000,000 keys, 85% reads.

| version | history | time |
| --- | --- | --- |
| first | 30 million operations, 100 ms of staleness | 42 to 46 s |
| first, with huge pages for the heap | the same | 41 s |
| links computed in parallel, a primitive merge heap, and prefetching in the filter (each alone is [within the noise](ablations.md)) | the same | 29 s |
| the same | 30 million, 500 ms of staleness, two halves that never communicate | 43 s |
| the same | 200 million, 100 ms; 18 GB resident with a 16 GB heap limit | 223 s |

The wrong guess was that reachability would dominate. The profile is nearly all cache misses in the two sequential passes
(steps 2 and 3), at 400 ns a miss on this machine.

## Evidence that it is right

`ReferenceAgreementTest` compares the counts of stale reads, misordered writes and avoidable refusals with a transitive
closure, on random histories. It found one defect: the order check remembered a session's last indeterminate write, not
its newest.

[Plume](https://github.com/dracoooooo/Plume) (commit 8378f4a, `-t PLUME -i TCC`) checked a history of 12 real nodes
through the power loss of two groups: `bench` on `two-group-outage.yaml` with `--rate 1500 --users 600 --key-scale 0.005
--duration 40 --warm-up 5`. It has 65,692 operations, with 744 rejected writes, 44 indeterminate ones and 1,354 reads of
tombstones. Each operation became a transaction and each version a unique value; the preloads became the initial state.
The one indeterminate write that was read became a session of its own, which depends on the writer's earlier operations.

| history | copies | our checker | Plume |
| --- | --- | --- | --- |
| as recorded | 1 | no violation | accept |
| one random read changed to the preloaded version | 11 | `STALE_READ`, chains of 2 to 8 operations | reject, `COConflictAO` |
| the same change, where no newer write is in the read's causal past | 5 | no violation | accept |
| one read changed to a version that nobody wrote | 1 | `THIN_AIR_READ` | reject, `ThinAirRead` |
| a write that was read marked as rejected | 1 | `REJECTED_WRITE_READ` | reject, `AbortedRead` |
| one read changed to its session's next write | 1 | `CAUSAL_CYCLE` | reject, `CyclicCO` |

They agree on all 20. Plume accepts any arbitration order that fits, so ours is the stricter check. AWDIT was not run.

## Limit

A "not found" with no version can have several deletes that explain it. The checker adds a dependency only if every
explanation implies it, so it never reports a false violation, but can miss one whose only chain passes through that read.

| inference | result |
| --- | --- |
| only for a preloaded key with a single delete | the first version. It stops working at a key's second delete, and so for most cart items |
| from the newest value that the session has written or read, to the oldest newer delete, if one session wrote all candidates in order | chosen (`DeleteInference`). One more pass in time order, and 4 bytes for each row of a key that has both a delete and such a read; not timed |
| from the newest value in the whole causal past | not built. It needs the reachability sweep, whose result then changes the order: two or more whole checks |
| trying each of several concurrent deletes | not built: exponential |

With the chosen one, `bench` on `two-group-outage.yaml` and `scans-and-multi-gets.yaml` with `--rate 8000 --users 1500
--key-scale 0.005 --duration 45` found no violation in 820,000 operations.

## Details: Rules

An `absent` result names no write. It counts as the newest delete that had begun when the read ended, or else as older
than every write. A put with `ttl_us` counts as a delete once that time has passed. It inherits a delete's causal past if the key was preloaded, or the session had written or read a value of
it, and one delete precedes every explanation: it is the only newer one that had begun, or its session wrote the others
after it. This leaves the checker one blind spot. It misses a violation whose only chain passes through an `absent` result
that concurrent deletes can explain, or whose session knew the value only through another session. A get returns the
tombstone's version until the tombstone is purged, so this mainly concerns scans.

| violation | rule |
| --- | --- |
| `THIN_AIR_READ` | a read or a replica has a version that nobody wrote to that key |
| `REJECTED_WRITE_READ` | it has the version of a rejected write |
| `WRONG_VALUE` | its value, or its being a tombstone, differs from the write's |
| `DUPLICATE_VERSION` | two writes of a key have the same version |
| `CAUSAL_CYCLE` | an operation is in its own causal past |
| `VERSION_ORDER` | a write's timestamp is not above those of the writes in its causal past and of its session's indeterminate writes, or its version is below its key's preload |
| `STALE_READ` | a newer write of the key is in the read's causal past |
| `EARLY_EXPIRY` | a read found a put expired less than `ttl_us` after the put began |
| `EXPIRED_VALUE_READ` | a read in the causal past found the returned value expired |
| `LOST_WRITE` | no replica ends with a version as new as the newest that was acknowledged or read |
| `DIVERGENT_REPLICAS` | a key's replicas end with different values; a tombstone equals no version |

## Details: Avoidable refusals

`bench` also gives the checker the fault timeline and the versions that reachable replicas held. A refused read is
necessary if no replica was reachable, or if returning the newest reachable version would have been a `STALE_READ`. A
failed write is necessary if its reachable replicas did not span two failure groups. Every other failure outside the
3 s after a fault or a heal is avoidable, including those for which the replicas' contents are unknown.

## Details: Memory

A recorded operation takes 40 bytes of native memory. The check adds about 35 bytes of heap per operation, and 64 bytes
of native memory per write. A history has at most 2^31 rows. journal/history-checker.md describes the algorithm.
