# The log's write path

## Problem

A replica logs every write, about 100,000 a second, in 500 to 1,000 batches. The whole node has about 6 µs of CPU time
for each, so the cost of one durable batch matters as much as the cost of a byte.

## Options

CPU time of the writing thread for one durable write, from a C loop of 400 writes (64 for 1 MiB) on an idle 32-core AMD
EPYC virtual machine with ext4 on virtio. One run each.

| method | 4 KiB | 128 KiB | 1 MiB | latency of 128 KiB |
| --- | --- | --- | --- | --- |
| append, `fdatasync` | 133 µs | 193 µs | 617 µs | 481 µs |
| overwrite, `fdatasync` | 60 | 84 | 237 | 224 |
| append, `O_DIRECT` and `O_DSYNC` | 141 | 102 | 112 | 302 |
| after `fallocate`, `O_DIRECT` and `O_DSYNC` | 100 | 103 | 87 | 281 |
| **overwrite, `O_DIRECT` and `O_DSYNC`** | **46** | **54** | **44** | **172** |
| overwrite, `O_DIRECT`, `fdatasync` | 49 | 55 | 46 | 169 |

`fallocate` is not enough: the first write to an unwritten extent still commits the file system's journal. Overwriting
with direct I/O costs the same at every size, because the kernel copies nothing and the buffer is one huge page.

## Choice

Segments are filled with zeros once and then reused by renaming. The price is that the first cycle writes every byte
twice, and that a reused segment holds old frames, so the end of the log is no longer the end of a file. Frames
therefore carry a number and a random salt.

A batch above 1 MiB is several synchronous writes, not one. That keeps the rule that only the last frame can be torn,
which is what lets replay tell a torn write from damage.

## Against the roofline

The floor is 50 µs a batch, plus about 0.2 µs for one copy and one CRC32C of 1 KiB: 0.45 µs a write in batches of 200.
`StorageBenchmark` measures 0.86 to 1.34 µs on a host with a load average of 40 to 80, and 0.53 µs in batches of 1,000.
The profile puts the difference in the thread's sleeps (for the batch, the write and the device's flush) and in waking
the event loop. Submitting the write from the loop with io_uring would remove some of them, but would move the encoding
onto the loop. It was not tried.

## Details: Faults

| fault | result |
| --- | --- |
| crash or power loss | Replay restores every acknowledged batch. An invalid last frame is a torn write, and is overwritten |
| a damaged, truncated or missing file | See [damage](../docs/storage.md#damage) |
| a wrong checksum in the last frame, or an old copy of the whole directory | The log ends below the [batch counter](../docs/protocol.md#remounted-volumes), which is outside the volume. The node recovers as from an empty disk, but keeps its rows |
| failed write or fsync | Nothing more is reported durable, and the node stops. The operation is not retried |
| less than `min_free_disk_bytes` free | Writes are refused until space returns. Reads continue. The node holds up to three times `max_unsettled_bytes` of its peers' writes, and then falls behind |
| no space during a write | The whole write is repeated every 200 ms, and its acknowledgment waits. RocksDB repeats a compaction until it fits, which keeps the disk busy and nearly full, except after an exceeded quota, which stops the node |
| no space at a start | The node frees one log segment plus 4 MiB of `reserve`, and serves reads. The file covers four such starts, and grows only while that leaves more than `min_free_disk_bytes`. If that frees nothing for its user, as below the blocks that ext4 keeps for root, it opens the store read-only until 4 MiB are free. A repair needs space |
| stalled disk or frozen file system | Acknowledgments wait, and cached reads continue |
| directory of another cluster, node or format version, or one in use | The node refuses to start and changes nothing |
