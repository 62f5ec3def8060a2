# A cache for hot keys

## Problem

A key lives on three event loops, so one popular listing limits a cluster of any size. From ap1, every read of a listing with the home eu1
took 223 ms.

## Where the copies are

| option | result |
| --- | --- |
| send every write's metadata to all sites | Rejected on paper. Twelve sites would handle each write instead of three or four, for the few keys that are hot |
| replicas invalidate the caches that they have served | Rejected on paper. It needs state for 30,000 clients, and a write would wait for a client that is cut off |
| **clients refresh, and check each session against `validUntil`** | Chosen. Multi-gets already rely on that rule, and nodes keep nothing |

A refresh has its own read mode, because a snapshot read makes a node settle one second late for the next 30 s. It returns the whole value:
a conditional request for many keys was not built.

## Admission

Reads that the cache answers do not count in the main metric, and a refresh costs a node as much as a read. A marketplace listing has fewer
than two reads from each remote site for each write, so it must not be admitted.

| rule for a remote key | result |
| --- | --- |
| 12 reads at 6 a second, with at most one change | Never admitted at ap1: a synchronous reader makes only 4.5 reads a second there. In the main job, 6.0% of reads were hits |
| the same at 3 a second | marketplace.yaml at 48,000 ops/s: 3.9 and 4.4% hits, and 12,610 and 12,439 operations per CPU second against 13,712 without the cache |
| **the version has lasted for 24 reads, plus 500 ms** | No hit in marketplace.yaml |

The first guess for the 6% was the outage, in which keys stop changing and displaced clients find their own keys remote. Those cases now have
the higher threshold; its effect was not measured alone. Most of the hits occurred without any fault. The likely cause is that commits and replies
arrive in batches, so that twelve replies often show one version of a key that changes 30 times a second.

## Sensitivity

Each rule was removed from `CachedKey` in turn, with all keys cached.

| removed | found by |
| --- | --- |
| the check against the session's context | the first seed |
| the check of the session's dots for the key | the first seed |
| the union: the reply replaces the session's context | the first seed |
| the inheritance of the version's past | the second seed |
| that past, for the site session | none of 120 seeds, so `ReadCacheTest` has a script |
| the miss under a newer map | none of 300 `TOPOLOGY_CHANGE` seeds; it has a script too |

## Measurements

At each of twelve sites, a Java client and a Redis connection read one key ten times a second. It was written every 1.5 s after a quiet start, and another
Redis connection at each site wrote continuously. One run, on a busy 32-core host:

| reader | worst site's median | visibility p99, of about 180 samples |
| --- | --- | --- |
| Java, cache off | 224 ms | 313 ms |
| Java | 0.8 ms | 298 ms |
| Redis, site session | 1.1 ms | 649 ms |

Two earlier runs had 133 ms for Redis at na4. That session follows the frontier closely, so a reply from 100 ms ago was often too old for it. Refreshing
every 40 ms did not help at first, because the review that chose it also evicted the key for its few hits.

In a closed loop on three sites and 8 cores, one key served 2,634,000 operations a second with the cache and 811,000 without, in one run each with the earlier
admission rule. The generator was the limit, and the replicas got 0.4% of the reads. In one run of main-job.yaml at 48,000 ops/s, 0.5% of the reads were hits.
