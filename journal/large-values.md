# Large values

## Problem

Beside 100 requests of 1 MiB a second, the p99 of small gets was 9.7 ms, against a budget of 5. A scan of ten such items
took 45 to 73 ms, and a multi-get of ten 9 ms. Both figures were from a host with other load.

## Small requests beside large ones

A temporary thread sampled the event loop's stack in every iteration of more than 1.5 ms. The long ones were:

| cause | duration | change |
| --- | --- | --- |
| sending 1 MiB to a client and to two peers | 4 to 6 ms | a chunk of 768 KiB or more is sent 256 KiB an iteration |
| growing a buffer by doubling; Netty does not pool these, so each step allocates, clears and copies | 3 to 4 ms | it grows once, to the size of the frame |
| a cursor of the digest comparison copying unflushed rows | 3 to 17 ms | it adds up their sizes first, and copies nothing if they are too many |
| a young collection | 28 ms, once in 5 s | none |

Each change alone is [within the noise](ablations.md). All three together, in alternating runs of
`bench-operations` on a quiet 8-core machine, p99 in ms:

| | get alone | get beside large | put alone | put beside large |
| --- | --- | --- | --- | --- |
| before | 1.2, 0.7, 0.8 | 2.1, 3.3, 2.6 | 4.8, 4.2, 6.2 | 8.8, 15.5, 13.9 |
| after | 0.8, 0.7, 1.5 | 1.6, 2.3, 1.9 | 4.6, 6.1, 5.7 | 7.9, 12.1, 8.3 |
| after, with ZGC | 0.7, 2.0 | 1.3, 1.7 | 3.4, 8.0 | 5.7, 8.3 |

So most of the original 9.7 ms was the host's load: on a quiet machine the old code was inside the budget for gets too.

## The scan

A page ends after 1 MiB, so ten items are ten pages. The cache held one listing for each partition, and each page
replaced it, so no page ever found its own. Each was read from RocksDB, which also read the next item to learn its key.
Listings that overlap are now united. The model test then failed, because a listing contained the start key of its scan
even if that had no row. That had been harmless only while the start key was the first.

In one pair of runs, the blocking scan fell from 16.2 to 11.6 ms and the asynchronous one rose from 98 to 160 a second.
A blocking get of 1 MiB takes 1.1 ms, so the scan now costs its ten round trips and no more.

Larger pages were rejected on paper. They would save round trips across a WAN, but would hold the event loop four times as
long, which is the other problem.

## Details: Write

A large value can take longer than the failure timeout on a slow link. While the transport reports that one is arriving, in
either direction, the origin waits up to ten timeouts, and its peers do not resubmit its writes. If its stream is silent, they postpone
that and the fence only for a message from the origin, and for at most 11 timeouts (`SlowLinks`). The stream's
other writes wait behind the value, and the origin may be capped meanwhile. On a relayed route each end sees only its own link to the relay,
and reports it to the other in its route probes.
