# Keys before values

## The problem

A returning replica adopted its peer's watermarks only after the last changed row had arrived. Until then it served no key of the
shard and acknowledged no write, however few of the keys had changed.

## The design

The changed partitions become [missing ranges](damaged-ranges.md) with floors. Reads, scans, transfers, purging, moves and backups
already respect those, and the frontier needed no new rule.

| question | options | choice |
| --- | --- | --- |
| where the list comes from | the change index on disk, or a map in memory | memory. The index has one entry per flushed write of any shard, and each shard's transfer would read all of it. That was not measured |
| when to record | while the frontier has a cap, or while a peer of the shard is not live | the peer. A large cluster always has a cap |
| how the rows follow | in key order, resumably, or from the change index | the index. Key order needs a seek for each partition, and sends its unchanged rows too |
| which rows may be deferred | all, or those that a third replica has | the third replica's. Otherwise the loss of the source's disk alone would leave ranges that nobody can supply |

## Measurements

Three nodes 92 to 224 ms apart, one shard, 400,000 keys of 1 KB, 7,200 uniform writes a second, and a power loss of 45 s at the
farthest node, which changed about 235,000 keys. The runs alternated on a shared host with a load average of 26 to 120. Times are
seconds from the node's `event=started`, so they leave out the JVM's start and the replay. No run had a violation.

| | rows first | keys first |
| --- | --- | --- |
| first watermarks adopted | 15.3, 16.1, 16.6 | 1.8, 2.0, 2.2 |
| last row received | 19.4, not seen before the run ended, 21.4 | 13.3, 13.7, 16.5 |

With rows first, a second transfer brought the writes that had arrived meanwhile. [An outage of one hour](earlier-fault-performance.md#an-outage-of-one-hour)
was measured once, with keys first.

## What the simulator found

With every catch-up deferred, 3,000 seeds exposed a fault of the repair itself. A source computed the omitted ranges at the end of
a transfer. If its own repair had finished meanwhile, it omitted nothing, although its snapshot lacked the rows.

## Not done

- The list is lost when the survivor restarts, its shard changes, or it exceeds its budget. The rows then come first, as before.
- Requested keys are not fetched first. Clients read them from the other replicas.
- A changed partition is refused as a whole, until all deferred rows of its shard have arrived.

## Details: Keys before values

While a peer is not live, a replica records in memory which partitions change (`ChangedPartitions`). If more than 4,096 have, or
more than a window of rows (4 MiB) was written, the peer's catch-up brings that list with the watermarks, and the partitions become missing ranges. The returning replica then
acknowledges writes and serves all other keys while the rows follow. As the last resort it also serves a changed key to a context
from before the outage.

Only rows that a third replica has are deferred. A node records one partition for each 64 bytes of `max_unsettled_bytes`, and at
most 1,048,576 for a shard. Beyond that, or after its own restart or a change of the shard, it sends the rows first.
