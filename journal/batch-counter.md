# The batch counter on the write's path

## Problem

A batch is applied only after the log and then the batch counter are durable. That added 4 ms to a write, and a fifth of the main job's writes missed the budget.

The first guess was that the second sync takes that time. It does not: both syncs together almost always end within one poll interval of 1.7 ms. The event loop collected
the log write at one poll, and the counter's write at the next, on each of the two nodes that a write waits for.

## Choice

The log's thread writes the frame and then the counter, and the loop finds both done at its next poll. The order of the writes and all formats are unchanged, so
the same old volumes are detected. The counter's time is now that of the batch's start. `CounterWriter` merges these writes with the saves that bypass a stalled log.

The healthy main job at 48,000 ops/s, for 15 s with 5% of the keys. Twelve nodes and the generator had 6 cores of a busy machine with a shared disk, so 2 to 6% of local reads
missed too. CPU is in thousandths of a core for each node. Each run has one figure, and none had a violation.

| variant | writes that miss, % | median write, ms | CPU of the loop | of the log and counter threads |
| --- | --- | --- | --- | --- |
| a poll for each write | 24.2, 25.8, 19.6 | 57.1, 57.3, 56.3 | 141, 142, 123 | 41, 44, 37 |
| **both writes on the log's thread** | 8.4, 7.6, 8.5 | 53.5, 53.2, 53.5 | 130, 131, 139 | 40, 43, 45 |
| and the counter with `O_DIRECT`, at a quieter time | 4.0 | 52.7 | 117 | 36 |
| the bound, which is unsafe: the counter every 100 ms, with no batch waiting | 3.6, 7.7 | 53.0, 53.2 | 136, 133 | 19, 18 (log only) |

The latency is near the bound. **No CPU time is saved.** A higher rate was not measured.

## A batch that misses its poll

A write has at most eight polls' worth of waits if both batches end within a poll, which just fits its budget. The remaining misses are batches that do not: each then waited for a whole further poll.
The log's thread now wakes the loop for such a batch. Both variants alternated every 3 s in one healthy cluster at 48,000 ops/s, which has 6,700 writes a second. Figures are medians of the seconds.

| disk | writes that miss, a second: waiting; woken | cores of the 12 loops |
| --- | --- | --- |
| a delay of 1.2 to 3 ms added to each batch on tmpfs | 650; **130** | 1.53; 1.62 |
| the virtual disk, on which under a tenth of the batches were late | 100; 200, with means of 164; 172 | 1.52; 1.52 |

The change was first dropped for the second row, where other stalls cause the misses. The runs in docs/performance.md precede it.

At 400,000 ops/s with no fault, on an otherwise idle 32-core machine (18 s, 30% of the keys), three alternating pairs of runs gave these figures. The hypervisor withheld much more CPU time from the first
two runs without the change, so the third pair is the fairest.

| | writes that miss, % | inside the budget, % | operations per CPU second |
| --- | --- | --- | --- |
| waiting | 35.5, 23.3, 10.1 | 91.7, 95.5, 97.5 | 54,700, 58,400, 63,000 |
| woken | 7.2, 3.2, 3.3 | 98.2, 99.1, 99.0 | 59,700, 67,400, 67,100 |

## Where the CPU time of a batch goes

The log's thread takes 140 µs for a batch and sleeps 6.4 times, for the data and the flush of each file. That is a fifth of a node at 4,000 ops/s. Parallel writes (rule M) remove neither write, so they were
not built: by the table below they save at most 8% of a node. A direct write of the counter was left out too, because the state directory may be on a file system that refuses it.

## Other ways to submit the writes

Twelve C processes polled every 1.7 ms, and wrote 8 KiB and then 4 KiB at every second poll, on ext4 and Linux 7.3. The figures are a process's CPU time for each batch, without
the kernel's own threads, in two runs.

| method | µs | not done at the next poll, % | verdict |
| --- | --- | --- | --- |
| no write | 30, 24 | | |
| **thread, buffered counter** | 134, 114 | 5.3, 1.1 | in use |
| thread, direct counter | 112, 100 | 4.3, 0.1 | the next step, worth about 3% of a node |
| io_uring, linked, `IOSQE_ASYNC` | 107, 95 | 0.4, 0.2 | under 1% of a node better than the direct counter: not built |
| io_uring, linked, submitted inline | 89, 79 | 1.4, 0.0 | blocks the loop |
| io_uring, parallel, `IOSQE_ASYNC` | 70, 73 | 1.6, 0.2 | needs a copy of the frame: not built |
| io_uring, parallel, inline | 60, 61 | 0.0, 0.0 | needs that copy, and blocks the loop |
| io_uring, inline, no counter | 47, 56 | 0.0, 1.0 | the bound |

**An inline submission blocks.** With ext4's device stalled for 2 s during a sync of the file's metadata, `io_uring_enter` of a direct overwrite took 0.5, 2.0 and 2.0 s. With `IOSQE_ASYNC`
it took under 0.1 ms. The probable cause is the update of the file's times, which waits for the journal.

Parallel writes let the counter be ahead of the log after a crash. To tell that from an old volume, the counter must carry a copy of the frame, from which a start
completes the log. That puts values in the state directory, and needs their erasure and a feature level. By the table it would save up to 8% of a node's CPU time, before the cost of
the copy. It would also save a poll on a disk whose sync takes over 0.8 ms.

## A direct counter, and no io_uring

The counter is now written with `O_DIRECT` from reused memory, unless its file system refuses that. The log's threads took 22.2 s before and 20.7 s after in one pair of shortened main jobs, in which other changes made the loops 5% cheaper too.

A profile gave the log's thread 24% of the time of the two threads: 37% of it for the frame's write, 32% for the counter's, 10% to encode and 6% for the copy in `/dev/shm`. On ext4 without a journal each write is three requests to the device, for
the data, the inode and the flush, and the thread sleeps for each.

Submitting both writes by io_uring or AIO was not built. By reasoning, a direct synchronous write then runs its inode write and its flush in a kernel worker, with the same sleeps. Most of the gain in the table above would
therefore only leave the process's account, which the benchmark counts. The real saving is the hand-off, about 3% of the log's thread and 1% of the loop. The time of the whole machine was not measured.

## Details: Remounted volumes

A node that runs without its volume uses a temporary disk. Each disk has a random id, and a **host record** outside the volume names
the **primary** disk: the one that last opened the node's streams (`DiskTracker`). Any other disk acknowledges an origin's writes only
after the record lists that origin.

Beside it, the **batch counter** has the log's frame number, a chained digest of its frames, and the cluster time. It is written after each batch is durable and before it is
applied, so a crash leaves the log ahead of it, and only a rollback leaves it behind. Its file has two blocks that are written in turn.
A copy in `/dev/shm` is written first, and outlives the process (`VolatileCounterFile`). If it is ahead of the log, the volume is old even if the durable counter agrees with it. If it is
missing or behind, the counter is still current if its file has the boot, mount, inode and change time of its last write (`WriteStamp`). Otherwise the start counts as a reboot, and only peers can expose an image. A missing or damaged counter proves no rollback. A rolled-back disk takes a new id, and cluster time resumes above the counter's.

| A disk that returns | What follows (`RemountRecovery`) |
| --- | --- |
| is still the primary | It counts as a lost copy of the listed origins' writes, until it has caught up with each |
| is no longer the primary, finds no host record, ends below the batch counter or has another digest there | It is rolled back, and treated as empty |
| learns that a loss was recorded without it | It retains its writes for the operator's merge (`ShardMerge`), which fills every member before any logs the acceptance |
| learns that a loss was accepted without it | The node stops (`AcceptanceFence`) |
