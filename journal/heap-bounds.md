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
