# The partition mask

## Problem

Only the Redis port applied a hash's header, and `DEL` and the end of an expiry were writes computed from a causal read.
Every other path disagreed with the port or raced it. Independent testers (models) showed that in 15 cases, most without a fault.

## Rule

One function, `PartitionMask`, decides which fields exist, from the header, the partition tombstone and the time. Every replica applies it,
and `DEL` is one write. [The manual](../docs/hashes.md#the-rule) lists its users.

## Options

| question | option | result |
| --- | --- | --- |
| where reads apply it | in the client engine | Rejected on paper: released clients and the feed would still show masked fields |
| | **at the replica** | The reserved rows are read in the event that selects the fields, and never as optional versions |
| what a masked scan returns | the reserved rows too | Rejected on paper: a `DEL` of level 5 beside a replica of level 6 would see a header and no field, delete it, and revive all |
| who ends an emptied hash's expiry | the origin refuses the put, and the client sends a transaction | The design's choice, not built. Clients of 0.4.0 cannot, a result cannot be dated by `AT`, and a put that may be stored cannot change its form |
| | **the origin runs the transaction, and then the plain put** | No client changes |
| | only then | Wrong guess: an import's puts cannot, so the delete's origin tries too. That was [not enough](imported-hashes.md) either |
| how a put finds a live field | a search from the first sort key | [1.3 to 5 s behind 200,000 tombstones](bugs/put_scans_tombstones_of_expiring_hash.md). One page from the end first still took 0.6 to 0.75 s with random names |
| | **remembered fields first** | |
| a field that is newer than a lost or unreachable batch | serve it, as before | Rejected: the batch may be the hash's first `EXPIRE`, which covers later fields |
| when a partition tombstone starts a sweep | at its purge | Rejected on paper: a backup delays that by days, and with it the feed's deletes |
| | **from an entry in the expiry index, and again at its purge** | |
| when a sweep may delete fields | at any time | Wrong guess: it [deleted imported fields](bugs/sweep_deletes_imported_fields.md) |

## Cost

Median latency in milliseconds, as the range of three alternating runs of release 0.4.0 and of de69eb77. Three nodes without WAN delay, one connection
with its own session, values of 100 bytes. The nodes shared 8 cores of a host with a load of 72 to 99, so only the large differences mean anything.
`HGET` reads few keys often, so the engine's cache may have served it.

| command | 10 fields, old | new | 10,000 fields, old | new |
| --- | --- | --- | --- | --- |
| `HGET` | 0.032 to 0.033 | 0.030 to 0.033 | 0.031 to 0.033 | 0.030 to 0.033 |
| `HSET` | 1.3 to 2.2 | 1.4 to 3.9 | 1.2 to 1.8 | 1.3 to 1.8 |
| `HSET` with an expiry, before fields were remembered | 1.3 to 3.0 | 1.7 to 2.5 | 1.4 to 1.5 | 1.5 to 5.2 |
| `HGETALL` | 0.09 to 0.10 | 0.11 to 0.26 | 61 to 75 | 61 to 114 |
| `DEL` | 3.9 to 8.2 | 5.5 to 34 | 368 to 386 | 7.5 to 14 |

Cold data was not measured. There a get with a sort key makes two more point reads, and a put one.

## Checks

- `HashSeedTest` passed 150 seeds, before the fixes of the rows "wrong guess" above. Without the origin's check 2 of its first 6 seeds fail, and without the purge's condition 4.
- Release 0.4.0 wrote eight hashes with pending, passed and renewed expiries and with deletes. All three nodes read them the same after each step of a rolling
  restart, after `topology upgrade`, and after the sweeps (one run). So did 16 such hashes in a second run, with retained receipts and marked sweeps.

## Open

- A partition key of [over 1,016 bytes](bugs/expire_refused_for_long_hash_key.md) has no reserved rows.
