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
