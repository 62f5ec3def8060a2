# Rebuilds and moves by range files

## Problem

A rebuild sent rows, uncompressed and from one peer for each shard, through the receiver's log, cache and compactions: 23 to 29 MB/s at a round trip of
92 ms, or over a day for 7 TB. An old volume or one bad byte in the log sent the whole store again.

All figures below are from three nodes with one shard and generated JSON, at round trips of 92 ms and more, on a host with a load average of 60 to 130.
Bytes are reliable, CPU times are inflated, and wall times are single runs.

## The file

| option | result |
| --- | --- |
| zstd frames of rows, which the receiver writes to its own tables | Not built: the receiver would compress everything again, about 7 CPU s/GB, and so would a restore |
| the source's own tables | They mix shards and metadata |
| a table of puts | Correct only in an empty range, which the receiver would have to prove |
| **a table of merge operands** | Chosen. It is correct in any store, in any order and more than once |

The receiver reads every row before the ingestion. That finds damage, and yields the copies of tombstones and the expiry index, so the file needs no companion.

Roofline of one thread, in CPU s/GB of rows, from two passes over 250 MB:

| | scan and write | read every row | bytes per byte |
| --- | --- | --- | --- |
| scan alone | 2.5 to 2.8 | | |
| zstd level -1 | 6.4 to 7.5 | 1.8 to 2.0 | 0.44 |
| level 1 | 7.0 to 7.7 | 1.8 to 1.9 | 0.34 |
| **level 3** | 9.9 | 2.4 to 3.2 | 0.34 |

The nodes' file threads took 10.2 and 2.7, so the work is at this roofline, and a rebuild is bound by the cores of its sources. Level 1 would save a quarter.
It was not chosen, because the files stay in the last level for months, and should compress as its other tables do. 
Checking only the block checksums costs 0.1 s/GB, and would need the indexes from the source.

## Each change by itself

2 GB, 12,000 ops/s where it says under load:

| | sent per byte | written per byte | MB/s |
| --- | --- | --- | --- |
| rows from one peer (0.3.0, 1 and 9 GB) | 1.0 | 3.8 to 4.2 | 23 to 29 |
| files from both peers, idle | 0.36 | 0.42 | 148 |
| the same under load | 0.41 | 2.50 | 75 |
| with staged rows, under load | 0.41 | 0.45 | 76, at a higher load average |
| with 16 pieces at once instead of 8, on six shared cores, idle | 0.36 | 0.39 | 163, 177, 190 |
| the same under load | 0.37 | 0.42 | 126 |

These rates include the start of the process, about 2 s. The last two rows also compress replication.

## Dictionaries

Tables then got blocks of 8 KiB and trained dictionaries, and range files with them. A rebuild of 2.8 GB sends 0.29 bytes per byte instead of 0.36, but the file threads take 14 to 16 CPU s/GB
instead of 9 to 10. Six idle runs on the shared cores gave 107, 116, 120, 134, 139 and 175 MB/s, **all below the target of 180**; three runs at a load average of 150 gave 54 to 77. No quiet machine was used.

| writing 43 MB of generated values | CPU s/GB | bytes per byte |
| --- | --- | --- |
| no dictionary | 5.9 | 0.377 |
| **trained, level 3** | 9.3 | 0.278 |
| trained, level 1 | 8.9 | 0.300 |
| `use_zstd_dict_trainer=false`, level 3 | 7.5 | 0.284 |
| the same, level 1 | 6.4 | 0.298 |

Training takes about 0.1 s a file, which matters for pieces of 16 MiB and not for those of 256 MiB. The faster settings cost 5 to 12% more disk on 10 MB of real records, so they were not taken.

On eight cores that nothing else used, the same code reached 232, 246 and 260 MB/s, so **the miss was the host's load, and not the dictionaries.** Nothing was changed. Those rates include 3 s before the first file;
after that 350 MB/s arrived, which is all that eight cores give at 25 CPU s/GB (sources 17 to 20, receiver 8). `perf` put 76% of a source's time in RocksDB's library, most of it in a few loops without symbols, presumably zstd's, and 12% in the JVM.
Reaching 650 MB/s takes 16 cores and four sources, and was not run. Less CPU time would need the sources' compressed blocks to be sent as they are.

Pieces of 256 MiB were run once, by changing the minimum, before the dictionaries. With only five or six of them the copy reached 115 MB/s, and nothing timed out.

## Live rows

RocksDB puts an ingested file above every level that has a key in its range. Under load each range has one in level 0.

| option | result |
| --- | --- |
| `ingest_behind` | Not built: it is documented for universal compaction only, and is fixed when the store opens |
| drop the live rows of ranges that are not copied yet | Not built: they may be one of the two copies of an acknowledged write |
| hide those rows from reads until the copy ends | Not built: a catch-up and `accept-loss` must see them |
| a prefix below the rows | Not built: one table of the last level would span all rows |
| a prefix for the missing ranges only, with tables cut at rings | Not built: the cut multiplies the tables of every store for ever |
| **all flushes go under a prefix above the metadata, while a store that began empty is filled** | Chosen |

A row is the newer of its two entries, so the rule for staging is only a hint. Above the metadata, the last key of a damaged block tells whether it held staged rows.
Below it, the block between the rows and the indexes of every table would have meant the loss of all ranges.

An ingestion beside an open cursor gives the file a sequence number, and RocksDB rewrites such a file once the cursor closes. Range files are therefore visible to
older snapshots. A cursor over the change index then accepts a row whose position differs from the listed one.

Not solved: a store that already has rows, as after `remove-node`. Its tables span the arriving shard in every level, so the files pass through all of them. With 1 GB that
wrote 1.6 bytes per byte at 70 MB/s, against 0.44 at 145 MB/s into a new node. It was not run with more levels.

## The cache

Evicting a file's range needs a flush, and each eviction lengthens every lookup. Instead the records of the range count as stale, and the list of ranges is merged like a
binary counter. Wrong guess: that raising the bound on evicted timestamps at the ingestion sufficed. A later write can reuse a stale record, whose removal then let an older
write pass as the newest. `StoreModelTest` found it in one seed of six.

## Old volumes and damaged logs

| option | result |
| --- | --- |
| request only the rows above the last checkpoint | Not built: the lost records may have reported damage or dropped a shard, and an old volume may predate purged deletes |
| a digest for each partition | Not built: at full size 700 keys share a locator |
| **digests of groups of about 16 rows, which end where the key's hash says** | Chosen |

With 1,002 changed keys in 2 GB, an old volume received 36 MB instead of 2,000, and a damaged log under 1 MB of 276. **Both ends still read the whole store**, at about 200 MB/s,
so the time grows with it. The receiver reads twice: the second pass checks each digest that the source has accepted, so the first is only a hint.

Reading only the recent rows of a slightly old volume was designed again, and not built:

- The source's tombstones and its change index both end at the purge horizon, about 30 s behind the replicas' last checkpoints. For an older volume nothing lists the keys that have been deleted since, so the receiver must read its own.
  A restored snapshot is hours old, so the short path would serve almost only tests.
- Keeping the change index for days, which its 1% of the disk allows, would list those keys. The receiver would then need a floor that it can trust. It cannot tell an old volume from an old log beside a newer store, whose lost records may
  have reported damage, and a floor also makes it a source for the positions below. An error there returns deleted keys.

With 2.8 GB an old volume took 29 s and a rebuild 17 s on the same loaded host, so keeping the volume saves traffic (12 MB against 800) and the copy that it holds, but no time.

## The rate

The receiver withholds acknowledgments, so the limit covers all its sources. A limit at each source would have let 14 peers fill a site's link. At limits of 2, 4 and 15 MB/s
a node received 2.02, 4.35 and 14.7. At 4 MB/s none of 16 concurrent pieces had finished after 30 s, so their number now follows the rate.

## Hazards

`RangeFileTransferTest` has a test for each, which fails without its rule.

- The frontier must be in the log before the rows are in the store.
- A replay repeats the removal of a dropped shard, and no record restores a file's rows. An ingestion therefore waits for a checkpoint after any removal. The first test of
  this passed without the rule, because the removal of 600 rows started a checkpoint by itself.
- A file does not tell which of the receiver's old rows the source has deleted.
- The receiver's rows may change between its digests and the source's answer.

## What stays

Range files were to replace the transfer of rows. Each of its parts was checked for a user, and each has one, so nothing was deleted.

| part | who needs it |
| --- | --- |
| rows in key order, logged with the partitions that they complete | feature level 4, and so every rolling upgrade from 0.3.0; stores under 8 MiB; a piece whose file has failed, as on a full volume |
| the merge with the receiver's own rows, and the removal of those that the source has purged | the same; the digests of an old volume; the partitions that a file leaves undecided |
| rows above a position, in no order | the deferred partitions after an outage. A file's rows are not in the change index, so the receiver's own next catch-up or backup would scan |
| the backup through one machine | the commands and backups of 0.3.0, which must keep working |

Only the rule for small stores (`isLarge`) could go. It saves two round trips and a table with a dictionary for a few rows, and its removal would delete no path.

## Details: Range files

A range file is one table of the last level's format, with the rows of a key range as merge operands. A store ingests it by a hard link, after
it has checked every block and indexed the tombstones and expiries. Files may overlap or repeat, since the newer version of a key wins.
Their rows are not in the change index, so a catch-up from before an ingestion scans its shard.

A file enters the last level only if no level has a key in its range. While an empty store is being filled, flushes therefore write their rows under a prefix,
and reads look at both keys. Those rows move to their own keys 20 s after the last copy. In a store that already has rows, as after `remove-node`, files enter
level 0 and are rewritten in each level, and the copy slows to the pace of compaction.
