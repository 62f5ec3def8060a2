# Damage is a key range

## The problem

A node that met one bad block moved its whole store aside and restarted empty. With one of three replicas wiped and one bit
flipped at each of the others, 22 to 95% of 20,000 keys read as "not found". The set-aside copy also left no room to rebuild on a
disk that was more than half full, and a rebuild started again after every restart of either end.

## Taking a bad block out of RocksDB

A compaction that meets the block makes the database read-only, so refusing the range is not enough.

| option | outcome |
| --- | --- |
| cover the range with a range deletion | not built: compaction still reads the block |
| drop the table and ingest its intact rows | not built: the rows would land above newer deletions, so the table's whole range, which in level 0 is every key, would be suspect |
| rewrite it with `SstFileWriter` | not built: all entries get one sequence number, which reorders them against other levels |
| keep the intact blocks where they are, and write a new index and footer at the same file size | chosen: the manifest does not change. RocksDB's check of a table's unique id had to be turned off |

What a sweep of bit flips over a table found, each of which the first version got wrong:

- RocksDB divides by the raw key and value sizes in the properties. Without them the process died with `SIGFPE`.
- An iterator that stops at a bad block looks exhausted, and the retried cursor stayed "finished". It lost rows silently.
- The sequence number of an ingested table is exempt from its block's checksum, and the error for it names no file. It was taken
  for a damaged manifest.
- With a damaged metaindex the range deletions were not found, which made the whole table suspect. They end where the properties start.

The lost range is bounded by the index's separators, not by the neighboring keys. Otherwise adjacent blocks at two replicas share
a partition, which neither can supply.

The manifest, the checkpoint and the identity file each decide the meaning of everything else, and are small. Each has a copy.
Correcting single bits by searching against the checksum was rejected: for other damage it sometimes accepts wrong data.

## One transfer for repair, rebuild and move

A rebuild adopts a peer's watermarks first, with every range missing, and then follows the streams while it copies. Resuming and
changing the source then need no further state. The alternative, to stay uninitialized and join the snapshots of several sources,
needs the watermarks of each piece and a final catch-up as long as the copy took.

The receiver merges the source's sorted rows with its own. That removes deleted rows, which a lost tombstone or an old disk
exposes, without clearing anything first, and it does not write a row twice.

## Missing ranges spread

A replica that catches up from a damaged one cannot get the lost rows, and so lacks the range too. The simulator found three ways
in which that reached every replica although no row was lost:

| cause | rule |
| --- | --- |
| merging a gap lowers the requester's watermarks, so an intact replica inherited every range from a rebuilding one | a replica that lacks rows adds nothing to a gap |
| a replica inherited all ranges for a few recent writes, and could no longer supply an old block | inherited ranges have floors, below which they can still be supplied |
| a replica with a damaged log knew decisions that its peers lacked (5 of 3,000 seeds) | it starts with empty watermarks, and keeps its writes aside |

Refusing to catch up from a damaged replica would be simpler, but one bad block would then keep a shard unwritable while the third
replica is down.

## What still needs an operator

A range is the unit of repair, and a log frame does not say which keys it held. If the same block's range, or any part of the log,
is damaged at every remaining replica, the range is refused until the loss is accepted, even if the replicas together hold every
write. Acceptance merges what they hold, so no intact copy is given up.

A write whose origin was rolled back, and whose only other copy was damaged while that gap was open, was at first lost unnoticed:
the range was repaired from a replica that had never had it. A gap now names its witnesses, and a replica that has not merged one
cannot supply the range. Comparing `held` was tried first and failed, because a witness resets it.

Not handled: a lost range deletion leaves rows of a dropped shard on the disk, where nothing reads them.

## Ranges that were reported lost

Seeds 20095533, 20191739 and 21053121 have one shape. A replica had deferred rows and a damaged block, a second lost its disk, and
the third was damaged at the deferred positions. Both copies of those positions were destroyed, so the refusal was right.
The simulator was wrong: it promises to damage only rows that all replicas have, and took a replica with any damaged block for one
without deferred rows. It now damages up to their floor, which is also more than the 0 that it used beside a deferring replica.

Scripts of the neighboring cases then found two false reports:

| fault | rule |
| --- | --- |
| All damage of a replica shared one bound. Recent damage in one range made old damage in another overlap a peer's deferred rows, and the range stayed lost | Disjoint ranges keep their own positions, up to 16 parts |
| A rebuilding replica reported a loss while its two peers were supplying each other | An offer names the ranges that its source may still obtain |

Not built: copying the intact rows of a lost range before the acceptance. The replica that has them serves those above its bound
meanwhile, and cannot be dropped.

## Two repairs that never ended

`DamagedTableTest` failed once in about 85 runs, and seed 1540 of `TRANSACTIONS` did not converge. The guess that they had one cause was wrong.

**The last row block of a flush** also holds the first index entry, whose key is above all rows. Its loss was reported as every range from its first row on. The test writes in key order,
so a flush that ended within about 55 rows of the lower damaged key made that range cover the other replica's, which was then lost. An earlier experiment seemed to refute this:
a flush there has about 12,500 of the 20,000 rows, so its last row can be above the second damaged key. With that key moved to row 19,000, the failure appeared at once, with the same message.

| option | outcome |
| --- | --- |
| `block_size_deviation=99`, so that a large index entry starts a block | not built: the index's separator is shortened to one byte, and a small flush is still one block |
| the same with whole keys in the index | not built: adjacent blocks would share a partition |
| rows and indexes in separate tables | not built: level 0 would have twice the files, and sorted rows would enter the last level uncompressed |
| take the keys from the flush's change list | not built: its first block is the damaged one |
| **the table's properties name its last locator** (`TableLabel`) | chosen. They have their own checksum, and count only if the table has the manifest's id |

The last table of a compaction has no such label. With hashed keys its last block covers only keyspaces that follow all of its rows.

**A transaction's result inside a gap** was the seed's cause. It has the timestamp of its base, so the receiver took it for a write from an old disk, and left its partition until it had settled.
It could not settle before the gap closed, and the gap needed the receiver to have all rows. A write that the source lists as unsettled too now delays nothing, since both will store it.
The build that found the seed passes it with this rule. `UnsettledResultRepairTest` needs only a dead member, a reboot and a damaged block.

## Details: Missing ranges

I2 has one exception. A replica durably records the key ranges in which it may lack settled writes, with a bound on their positions
(`MissingRows`). It refuses scans there, and gets that find no version above the bound. It follows and acknowledges the streams
meanwhile, and holds back the purge horizon and topology changes.

| Cause | Missing ranges |
| --- | --- |
| the store has dropped a damaged block | that block's partitions |
| a new member, an empty or old disk, or a damaged log | all. The first transfer brings only entries and watermarks |
| a catch-up from a replica that lacks rows which this one needs | those of that replica. The writes that this one had before can still be supplied |

The replica asks a peer for the ranges (`ShardRepair`). A peer whose watermarks cover the bound sends those that it has
(`OutgoingRanges`). From feature level 5, a peer whose store has 8 MiB instead splits them into pieces of 16 to 256 MiB. The replica requests
these from all peers at once, each in the form that suits its own rows there (`PieceSurvey`):

| The replica has | The peer sends |
| --- | --- |
| under a quarter of the piece | a [range file](../docs/storage.md#range-files). The replica logs the peer's frontier, ingests the file, and then logs the piece. If its log has a removal of rows, which a replay would repeat, a checkpoint comes first |
| more, as after an old volume or a damaged log | the rows in key order, except each group of about 16 whose digest the replica has sent. Both ends read the whole piece |
| failed with either, or a small store | all rows in key order |

Each file or chunk of rows is logged with the partitions that it completes, so the copy resumes from there after any interruption, with
any peer. The receiver keeps its own rows, except those below the peer's purge horizon that the peer lacks, which were deleted
(`IncomingRanges`). Where a file or a digest leaves that open, it requests the partition again as rows. It confirms chunks at the
[copy rate](../docs/topology-changes.md#the-copy-rate) (`CopyThrottle`).

A range in which every replica lacks the same positions is **lost**, and stays refused until an operator accepts the loss.

## Details: Damage

A block is damaged if its checksum is wrong or the device cannot read it. It is found at the start, or when a read, a compaction or the scrub reaches it. The scrub verifies the checksums of each table once a week, at a time that follows from the file number. The node keeps
every intact row. It refuses the key ranges below until a peer has [supplied them](../docs/protocol.md#missing-ranges), and serves the rest.

| damaged part | what the node does | refused ranges |
| --- | --- | --- |
| data block of a table | Copies the table without it, and reopens RocksDB. Scans, flushes and unbatched reads wait for the reopening; batched reads of other partitions continue | the partitions in that block of about 8 KiB |
| index, filter or footer | The same, with a new index | none |
| dictionary | The same, without the compressed blocks | the table's whole range |
| range deletions; properties, which hold the table's unique id; truncated or missing table | The same | the table's whole range |
| a file with another unique id than the manifest has for its name | Replaces it with an empty table, and keeps its bytes in `damaged/`. The id is checked whenever a file is opened | the table's whole range |
| manifest, checkpoint or identity file | Uses its copy | none |
| the manifest and its copy; a store older than the checkpoint | Builds a new store from the table files, one at a time | all |
| the checkpoint and its copy, in different frames | Combines them | none |
| log frame with a successor; unreadable frame; truncated or missing segment; the header or the same frame of both checkpoints | Replays all other frames, and then recovers as from an empty disk, but keeps its rows and writes. The damaged files go to `damaged/` | all |
| the identity file and its copy | Refuses to start, and prints the lines that the file should have | |

A repair needs free space for one table, usually 256 MiB at most. Rows that the node still has are not written again.

## Deferred rows of different origins

`HIDDEN_ROLLBACK` seed 4130018134 at 2ead80b5 reports a whole shard as lost although two disks are intact. One member was cut off, a second returned with an old disk, and the third restarted after the other two had caught up from each other.
Each intact member then had deferred rows. One lacked positions of two origins, and the other lacked 1 µs of the third origin, so together they had every write.
`MissingRows.findCommonRanges` compares one side's floors with all of the other's bounds, including those of origins in which the other lacks nothing, and so each refused to supply the other.

It now [skips those origins](bugs/deferred_rows_wait_for_each_other.md).

## An old disk and a dropped origin

`REPEATED_DAMAGE` seed 4140003879 at 2ead80b5 failed with `COPY_DESTROYED`. An old disk had a write as an unsettled entry of an origin that the cluster had since dropped, and another member's row was damaged.
A map that drops a stream makes such a disk retain its writes, but only if the replica was still initialized. This one had detected its rollback one batch before the map, and discarded the entry, which left one copy.

An entry of a dropped stream now counts in any phase (`MapTransition.lacksDroppedStream`), and the replica keeps its proof of deletes. `CompoundFaultTest` scripts it with an image; a copy of only the volume was already safe.
