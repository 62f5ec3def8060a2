# A node that ran out of heap

## Problem

In a ten-minute `bin/compare-peers --large-data` run, one of six nodes with a 307 MB heap exited. The tool deleted its
log, so that run's cause cannot be proved. The disk was shared with other work. The tool now keeps the logs.

## Attempts to reproduce it

All with 307 MB heaps, at 63974b9.

| conditions | result |
| --- | --- |
| a quiet 8-core machine, data at 1.8 times the memory, 2 minutes | no exit. Resident memory was up to 926 MiB a node, of 1,024 |
| the same with busy loops on the nodes' cores, 4 minutes | no exit; 954 MiB; at most 100 MB of heap after a full collection |
| the disk capped at 20 MiB/s | no exit, but almost no successful operations; 1,020 MiB |
| one node's disk nearly full, 15,000 writes a second | no exit; the heap stayed at 195 MB |
| **the same at 3,000 writes a second** | **`OutOfMemoryError` after 76 s** |

The first guess, reads that wait for the disk, was wrong for this workload: 16,384 of them take a few megabytes.

## Cause

A node whose store is full settles nothing, and refuses appends at three times `max_unsettled_bytes`. That is a gap in
the stream, so it requested a transfer, whose entries had no such limit. A transfer waits for room in the store after 16
chunks, which stopped the large ones at the high rate. At a low rate each transfer finished within its window, and the
next began. In the simulator the table reached 48 times its limit in a minute (`MemoryBoundTest`).

The store is full while the disk is nearly so, or a flush is slow. Universal compaction of 12.6 GB filled a disk of 24 GB
in a later run, so this is the probable cause of the original exit. With the fix, the reproduction ran its 150 s with
185 to 192 MB of heap in use.

## Others of the kind

These were found by reading, and none was seen to stop a node. Each but the last has a regression test.

| memory | was bounded by | now |
| --- | --- | --- |
| settled writes in a checkpoint's snapshot | nothing but the table's size, so twice the table in all | counts toward the limit on appends |
| unflushed rows that a queued read had copied | 16,384 reads of up to 5 MiB | copied only for a batch, and batches are bounded in bytes |
| parked writes, and the contexts of waiting reads | 16,384 requests | each KiB counts as a request |
| glibc's arenas in the comparison's nodes | `MALLOC_ARENA_MAX`, which only `bin/causalkv` set | set for every local node: 820 to 860 MiB resident instead of 910 to 975 |
| the write buffer's rows and keys on the heap | 3/8 of the row cache, up to 192 MiB | also an eighth of the heap |

## The failed operations

A shorter run had 7% of failures and a read p99 of 4.3 s. It was a closed loop of 20,000 sessions against a saturated
disk, so the cold reads' latency was their number divided by the disk's rate. With the capped disk, the queue was
longer than the clients' timeout. Reads are now refused once the oldest has waited for half a second. That was not
measured again with the cap. With 20,000 sessions and no cap, 1.3% of the operations were then refused and the read p99
was 1.6 s. The comparison now uses 2,000 sessions, which reach the same throughput with a p99 of about 100 ms.

## Details: Stalled writes

Hidden writes, the undecided writes of failed origins, and the writes inside open [gaps](../docs/frontier.md#gaps) stay in memory until the fault ends
(`StalledWrites`). Up to half of `max_unsettled_bytes` of them do not count toward the limit for client writes. A node that holds
1.5 times that size refuses all writes with `OVERLOADED`.

## Details: What bounds memory

| State | Bound |
| --- | --- |
| sessions | none is kept, apart from one for each Redis connection and [one for each site](../docs/site-session.md) |
| unsettled versions | `max_unsettled_bytes`; client writes are refused at the limit |
| all values on the heap | 2.5 times `max_unsettled_bytes`, for unsettled versions, writes retained for missing rows, a checkpoint, a full store, transfers, appends behind a gap and range snapshots together. Above it, client writes get `OVERLOADED`, appends wait, and one catch-up at a time receives writes. Above 3 times, range snapshots and transfers that hold settled writes are dropped, and that catch-up waits for their memory |
| transactions in progress, and their rows | a quarter of `max_unsettled_bytes`, and 27 MiB for the rows of one partition |
| rows | the row cache and the engine's block cache, both of fixed size; there is no index of all keys in memory |
| partitions that changed while a peer is down | one for each 64 bytes of `max_unsettled_bytes`; a list that passes it is dropped |
| messages to a slow peer | a buffer per connection; messages past it are dropped, and a transfer repairs the gap |
| connections, requests and their buffers | [one set of limits](../docs/configuration.md#limits) for all ports, derived from the heap and the file descriptors (`AdmissionControl`) |
| snapshots of whole ranges, and the reads that build them | half of `max_unsettled_bytes`, and one of 64 MiB; any number of tombstones takes 1/64. A read that has run for 30 s ends once another lacks memory |
| transfers | half of `max_unsettled_bytes` and one chunk for each peer at the source, up to 7 MiB that one catch-up reads ahead, and `max_unsettled_bytes` at the receiver |
| the log | a checkpoint truncates it whether or not peers are up |
