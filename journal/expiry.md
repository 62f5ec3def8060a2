# Expiry

## Problem

Nothing expired, so every session and cache library failed at its first write. Replicas have different clocks, and a session that saw a
value expire at one must not see it at the next.

## Which time decides

| option | result |
| --- | --- |
| each replica's clock | Rejected on paper: the next replica shows the value again |
| the clock, with the reader's context raised to it | Rejected on paper. A context above the frontier makes every later read wait |
| a read waits until the frontier passes an expiry that the clock has passed | Not built. It is exact, but stalls all readers of a hot key for the frontier's lag |
| **the reader's context united with the frontier** | Chosen. It needs no new token field, and is late by the frontier's lag |

Three things changed while building it:

- The plan was expiry = version timestamp + time to live. A client's estimate of cluster time is a lower bound, and a Redis write is backdated, so both
  would be early. The client now also keeps an upper bound, and counts from that.
- A replica that answers as the last resort can have a frontier past the expiry and lack the write that replaced the value. It would report a refreshed
  login as absent, so it judges only by the time up to which it has the key's writes. A get likewise uses the frontier of its gate, not the one after its disk read.
- The store counts expired rows toward a page's limit, so `EXISTS` would take a request for each. The node now doubles its reads: 100,000 expired rows take 13 requests, and as many tombstones 10.

A restart from wrong wall clocks cannot be told from downtime, so it does expire values. They are not purged before most wall clocks agree, and a backup still has them.
The price is that wall clocks which are behind delay the purge: 9 of the first 1,200 seeds failed the purge check, and the three that were traced had such clocks.

## Freeing the space

RocksJava runs no compaction filter written in Java, so each flush indexes its expiring rows by time. An exact index would keep one entry for each
flush of a key until its expiry: up to 86,400 for a busy key with 30 days to live. Rounding up bounds that, but frees the space days late. Entries are therefore rounded
down, and moved once. That costs a second read for each row.

An idle node never compacts the deletions, so a purge that exceeds the flushes by a third of the store starts a compaction.

Known leftovers: the entries of a deleted key or a dropped shard, which contain the key, stay until they are due. A damaged index block leaves its rows expired but stored.

## Measurements

Node processes on 8 cores of a shared machine with a load of 15 to 35; one run each unless a range is given.

| | |
| --- | --- |
| first absent reply after the time to live, 12 sites, 400 keys, including the read's round trip | minimum 298 ms, median 435, p99 698 |
| the same with 3 sites and no WAN delay, through Redis | 88 to 163 ms |
| 200,000 values of 1 kB with one expiry | purged after 89 s; 236 MB became 7 kB after 99 s |
| Java put of 1 MiB, without and with a time to live | 9.9 to 12.8 ms; 11.3 to 13.2 ms |
| `SET` of 4 MiB, without and with `EX`; `TTL` of it | 29 ms; 29 ms; 8 ms, because it reads the value |
| `GET`; `TTL`, 100 bytes, 50 connections | 35,000 to 48,000 a second; 25,000 |
| first item of a partition of 100,000 deleted; expired rows | 235 ms; 382 ms |

Each of 11 removed rules failed `ExpiryTest`. A history of 210,879 operations through the outage of two groups had no violation. With its times to live multiplied by ten, the checker found 40,721 early expiries.

## The expiry of a hash

Not built: only `EXPIRE`, a transaction, can set it. All of this is reasoned.

| option | result |
| --- | --- |
| `EXPIRE` rewrites the fields, and `HSET` reads the expiry and copies it | Rejected. An `HSET` that races an extension copies the old expiry, and its field expires early. One that races the first `EXPIRE` never expires. Every `HSET` pays a read, and `EXPIRE` is limited to a batch |
| `HSET` of an expiring hash is a transaction | Rejected. It fixes only the first race, and costs the availability of a put |
| **a header row, applied at read** | Chosen. `HSET` is unchanged, and `EXPIRE` writes one row |

The header is an ordinary row at a reserved sort key, so it needs no new format. Its `expiry` is that of the hash, and its value is `clearedThrough`.

- A field is a tombstone if its timestamp is at most `clearedThrough`, or is below the header's expiry and the header has expired by E1. A later field starts a new, permanent hash, as in Redis.
- `EXPIRE` and `PERSIST` over an expired header set `clearedThrough` to just below its expiry. Otherwise the old fields would return. `DEL` writes a header with its own timestamp, which makes the header the partition tombstone that imports need.
- A header is written under a partition dot, so the guard covers it for every field. A read of a field inherits from the header (E3), and its validity ends at the header's expiry or next version (E4).
- When the header is due, the purger removes the fields that it covers, and then the header. Anti-entropy and exports apply it too.
- A transaction that writes a field of an expired hash needs a timestamp at or above the expiry.
- The cost is a second lookup for a get with a sort key. A keyspace setting that the first `EXPIRE` of a hash turns on would spare other keyspaces.

Until then, items that are written with the same `Expiration.ofTime` expire together in every snapshot.

## Details: Expiry

A put may have an expiry e: the time by which it must reach its origin, plus the time to live. Retries repeat it.

| Rule | |
| --- | --- |
| E1 | A version has expired once V's timestamp reaches e. A replica that lags F counts F only as far as it has the key's writes |
| E2 | It is then a tombstone with its own version |
| E3 | Its reader inherits V up to e. A stable read inherits only F, and waits until F has reached e |
| E4 | The `validUntil` and capped limits of a live value stay below e |
| E5 | It is purged once the purge horizon has passed its position and e, and most wall clocks have passed e |
| E6 | Anti-entropy treats it as a tombstone from the settled position e |
| E7 | A transaction counts a version as expired once F reaches e. It waits for F if e is at or below its first evaluation, or at or below the revision of a write that keeps the version alive |
| E8 | A decision that extends or ends e is withdrawn if its position would reach e. While one is open, a replica that has not applied it refuses to report that expiry |
| E9 | Such a decision needs the clean votes of all members, except one that F has left out and that cannot be in another live half (`VoterSelector`). A replica also withholds e while a peer's status shows such a decision that it lacks |
