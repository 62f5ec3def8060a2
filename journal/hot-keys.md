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

## Details: Which keys are cached

Each I/O thread of a client, and each node's Redis port, decides by the reads that it sees.

| the key's replica is | reads a second | reads for each change of the key |
| --- | --- | --- |
| at another site | 3 | about 24 |
| at the same site, or the last one that is up, or the client has left its site | 500 | about 64 |
| anywhere | 5,000 | any |

A key leaves within 6 s once its hits fall below half of that rate, or its reads below 8 for each change (48 in the second row). The cache holds up to 1,024 keys in 16 MiB, and admits values of up
to 64 KiB. While it is full, further keys are read from their replicas.

- A keyspace with `regions` is cached only by clients whose preferred site is in one of them.
- A revoked right ends the hits with the next refresh. The Redis port checks rights for every command.
- `setCacheEnabled(false)` turns the cache of a Java client off.

## Details: Why a hit is causal

The cache reads each key again every 40 to 250 ms, more often if it has many hits or its sessions are ahead of it. That read belongs to no session. Its reply has the
version's own causal past, and the position up to which the replica has [no newer version](../docs/protocol.md#scans-and-multi-gets).

A session gets the cached version only if its context, united with that past, stays within that position. It then inherits the past, as
from any read. A session that has written the key, or has seen anything more recent, reads from a replica. Nodes keep no state for caches.

After a node has restarted while one of its peers is down, only a node can tell whether a session depends on a [gap](../docs/frontier.md#gaps). Until that peer
answers, the cache gets a reply that no session can use for the affected shards, and for versions that were written since the restart. Sessions read those from a replica.

An unrelated session sees a new write up to one refresh later than without the cache. A reply is used for at most 600 ms after it was
requested, so the cache does not keep a key readable when all its replicas are down.

## Details: Performance

Twelve sites and the generator shared one 8-core virtual machine, at 48,000 operations a second. For the last column, the client was built with
the cache off.

| `bin/causalkv bench --workload` | | with the cache | without |
| --- | --- | --- | --- |
| `workloads/popular-listings.yaml`, one run | reads from the cache | 66% | 0 |
| | median remote read | 0.8 ms | 148 ms |
| | servable operations inside the budget | 91% | 74% |
| | server cores | 3.7 | 4.0 |
| `workloads/marketplace.yaml --rate 48000 --key-scale 0.3`, three runs | reads from the cache | 0 | 0 |
| | operations per server CPU second | 15,400 to 15,900 | 14,500 to 16,500 |
| | generator cores | 1.04 to 1.07 | 1.00 to 1.09 |

The cache does not make writes cheaper: every write of a key still reaches all of its replicas.
