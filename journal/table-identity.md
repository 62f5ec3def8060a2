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

## Not covered

A file is checked when it is opened. Blocks of another table that are written into an open file, or into the middle of a closed one, are
accepted if their positions and sizes match. RocksDB's format 6 mixes the file's identity into each block's checksum, but `storage.table` reads only format 5.
