# Proving convergence of ten million keys

## The problem

`bench` compared replicas key by key under load. That took 12 to 19 s for a million keys, covered at most 1.5 million, and
counted toward the 30 s that it had to prove. It also polled a sample four times a second during the catch-up.

## Options

| option | assessment |
| --- | --- |
| digests that each write updates | a write never reads the row that it replaces, so this needs a disk read or memory for every key, and a scan after each restart |
| cached digests, with changed ranges read again | a catch-up changes most ranges |
| a fingerprint of each flushed row, stored beside it | costs every write, and proves what was flushed, not what is stored |
| a full scan into digests | about 3 GB a node for 10 million keys of 1 KB: neither fast nor unobtrusive |
| **a snapshot now, scanned into range digests after the load** | chosen |

Only the last was built. The proof must concern an early instant; it need not be computed then. The scan reads the stored
values, and the write path is unchanged. Writes in transit make a few ranges differ, whose keys are compared by the old rule.
A snapshot that turns out to differ is discovered late, so one is taken only when the watermarks and a sample agree. A repair
of a damaged store ends its snapshot, and the scan then sees later rows.

## Measurements

Three nodes that each hold 10 million keys of 100 bytes, 12,000 ops/s, and a power loss of one node for 15 s. These are single
runs on a shared 32-core machine with a load average of up to 60, so the latencies are only indicative.

| version | keys compared | `convergence_s` | until confirmed | p99 in the second of the snapshot, and in the one before |
| --- | --- | --- | --- | --- |
| 305a098 | 1.5 million | 8.2 | 7.6 s | |
| snapshot with an unpaced flush | 10 million | 15.3 | 0.05 s | 43 and 13 ms |
| paced flush | 10 million | 14.9 | 0.13 s | 109 and 53 ms |
| paced flush, on a later commit | 10 million | 7.7 | 0.05 s | 55 and 17 ms |

Only the last run kept the node's log: its snapshot followed the end of the catch-up by about a second. Why the two before it
took 15 s is not known. All reads after the load, the final dump included, took 54 to 72 s, against 47 s at 305a098.

The snapshot flushes the dirty rows. We expected pacing that flush to remove the slow second, and these runs do not show that.

## Digests of the changes

The snapshot's proof arrived a minute after the load, and its cost followed what is stored. The first option above fails only
because it covers all keys. A table of the keys that changed since a chosen time needs no read: the version that a write replaces is
either in the table or older than that time.

| question | options | choice |
| --- | --- | --- |
| when a node tracks | always; on request | on request, so a node in production pays one null check for a row |
| from when | the preload; just before the first fault | the fault. A restarted node reads the tracked rows again, which would otherwise be the whole run's |
| a restarted node's table | a file; the change index | the index, whose trimming the table holds back |
| a wiped or rolled-back disk | track all keys; the snapshot | the snapshot. Its old keys are the ones in doubt |

This proof is narrower. It covers what was passed to the store, and trusts unchanged rows. The sample and the final read cover stored rows.

The first version excused a missing tombstone, as the snapshot does, and so missed a replica that still held the deleted value.
It is now excused only below the purge horizon.

Three nodes on one 8-core machine each held 10 million keys of 100 bytes, at 12,000 uniform operations a second, half of them writes.
One lost power for 60 s. One run each; the builds also differ in other commits.

| | snapshot (92f9b17) | changes (25c83e25) |
| --- | --- | --- |
| `convergence_s` | 8.2 | 7.8 |
| until the result was known | after the load | 0.17 s |
| p99 in the second before, in that of the comparison, and in the next | 15, 35, 30 ms | 14, 21, 13 ms |
| all reads after the load | 48 s | 31 s |

The remaining slow second includes the sample, which was not measured apart.

## Details: Convergence

Replicas are read directly. Under load, they agree on a key if each has the newest version that any has from before a
cutoff, or a newer one. The cutoff is one second before the comparison, and never before the heal. `bench` polls the
nodes' watermarks, then lookups of 10,000 random keys, and when both agree compares digests by key range. The keys of ranges that
differ are compared one by one, and if one differs, the polling resumes. A replica that still lacks rows counts as different.

| run | what the digests cover | cost at a node |
| --- | --- | --- |
| usually | The version and value of each key that changed since 3 s before the first fault, as the node passed them to its store | From then on, a checksum for each stored row and about 40 bytes of heap for each changed key. A restarted node reads those rows once |
| with `wipe` or `disk_rollback`, a change of the map, or more changes than fit in an eighth of a heap | A snapshot of all stored values | One flush, and a scan when the load has ended or after 20 minutes |

The check after the load always reads all keys.

| `convergence_limit` | evidence |
| --- | --- |
| `MET` | `convergence_confirmed_s` is at most 30 |
| `MISSED` | a comparison that began after 30 s found a replica without a version that was at least 10 s old. The run fails |
| `UNPROVED` | neither: a node did not answer, or only younger versions differed |

## Details: Administrative commands

| command | result |
| --- | --- |
| `status` | JSON: identity, CPU time, metrics and the protocol's diagnostics |
| `dump` | One page of keys with their newest committed version and value checksum, and a cursor for the next |
| `lookup` | The same for up to 1,024 given keys |
| `digest` | JSON: for each shard, the count and a hash of what `dump` lists, without tombstones |
| `token-keys` | The secrets that sign tokens: a count, and each as *bytes*. The first signs |
| `complete-position` | JSON: the position up to which every replica of the node has all writes, or -1 while one lacks rows |
| `changes.track` | Starts or renews a table of the versions above a timestamp, within an eighth of the heap. JSON: whether it is complete |
| `changes.digest` | A hash of that table's versions and values for each range of partition hashes |
| `changes.list` | The entries of some of those ranges |
| `snapshot.open` | JSON: the id of a snapshot of the node's contents, which lasts until it is dumped or idle for 30 minutes |
| `snapshot.digest` | A hash of the snapshot's values for each range of partition hashes |
| `snapshot.dump` | The first page of a `dump` of some of those ranges |
| `emulation` | Replaces the [emulated faults](../docs/configuration.md#emulation), if emulation is enabled |
