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
