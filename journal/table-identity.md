# The identity of table files

## Problem

A table file of a stopped replica was replaced with an older one, as a faulty file-level restore does. The writer then read up to 12 of 20 old
values. Every checksum of such a file is right. RocksDB compares a table's unique id with its manifest, but that check was off, because a salvaged
table had new properties and so no id. If the sizes differed, the salvage adopted the old blocks and reported no loss.

## Options

| option | result |
| --- | --- |
| compare size and key range with the manifest | Two flushes of the same keys have the same range, and often the same size (`BatchReaderTest` builds such a pair) |
| RocksDB's whole-file checksums | Not built: a check reads the whole file, and existing stores have none |
| a list of ids beside the manifest | Not built: it lags compaction, and existing stores have none |
| **the manifest's unique ids** | All released stores have them. The Java API omits them, so `ManifestReader` parses the manifest |

RocksDB's check is on again. The batch reader compares the id when it opens a file, and the salvage writes properties that yield the manifest's id.

## A table whose id is unreadable

Damaged properties or a truncation remove the id, and so did the salvage of earlier releases. Such a file may be a partial copy of another
table. Its rows are kept, but its whole key range is refused until a peer has supplied it. Before, damaged properties cost nothing, and a
truncation only the missing keys. Three tests of `StoreDamageTest` asserted those smaller ranges, and now assert the whole range and all kept rows.

## Wrong guess

A session id looks like one base-36 number. It is two, of which the second has 62 bits. With the wrong decoding every salvaged table failed RocksDB's check.

## Blocks of another table

In format 5 a block's checksum depends on neither its file nor its offset, so blocks of another table that are written into a file pass if their positions and sizes match.
From feature level 6 the store writes format 6, and `storage.table` reads and salvages both.

The salvage needs the file's random base, which only the footer states. If the footer is damaged, it tries none (format 5), the footer's field, and the base that the first block's checksum implies, and takes the first under which a block of the tail is valid.
Without a tail, two consecutive blocks must imply the same base. The table's id is then unknown, so its whole range is refused in any case.

| option | result |
| --- | --- |
| format 6 at every level | Rejected: release 0.4.0 reads such a table only through RocksDB, and its salvage would drop every block |
| reopen the store at `topology upgrade` | Rejected: it ends all cursors and snapshots |
| **RocksDB's `SetOptions`, and a marker file for the next start** | Chosen. The Java builder has no key for it, so the options object is created by reflection |

RocksDB draws a table's base from a generator that it seeds with the address of the writing thread. A node's threads live as long as its process, and two processes drew different bases in one trial.
Without address space randomization, a restarted node may repeat the bases of its previous run.

Tables from before level 6 are not rewritten, which would read and write every store once.
