# The row cache

## Problem

A cached RocksDB get costs 4.9 µs and a put 11 µs. A node has about 1.5 µs for a read and 6 µs for a replicated write.
Both must be served from memory without JNI, in a fixed amount of it, and a write must not need a read.

## Design

A circular buffer of records with a hash index of 8-byte slots, outside the heap. The alternatives were rejected on
paper: a heap cache makes the collector copy every value, and size classes strand memory when value sizes shift.

Last-writer-wins without a read has two cases. A timestamp above that of every uncached row needs no check, which is
nearly every live write. Catch-up writes are old and fail that test. The first plan read the engine for them during the
flush, at one disk read a row. Instead the version leads the payload, so that RocksDB's built-in `max` merge operator
decides during compaction.

That created one trap, found by reasoning and now a test (`doesNotResurrectRowThatLostToPurgedTombstone`): an unchecked
row that lost to a tombstone on disk stayed in the cache, and would have won once the tombstone was purged. Such rows
now leave the cache when they are flushed, and a purge waits for the reads in flight.

The first cursor implementation flushed and then took a snapshot. The digest comparison opens a cursor about once a
second, which would have ended the coalescing of hot keys (0.22 flushed rows a write with a flush every million writes).
A cursor now copies up to 4 MiB of matching dirty rows, and flushes only if there are more.

## Speed

`StorageBenchmark` with 1,000,000 keys, 1 KiB values, Zipf 0.99 and 2 GiB. The host was shared, with a load average of
60 to 130 on 32 cores, so each pair ran at the same time and only differences within a row mean anything. Three runs each.

| attempt | before | after | kept |
| --- | --- | --- | --- |
| merges applied 32 at a time, after touching their slots and headers | 930, 1,007, 1,485 ns | 521, 548, 1,111 ns | yes |
| the same for gets, 16 at a time | 781, 830, 837 ns | 496, 511, 533 ns | yes |
| touching the value too, every 128 bytes (gets) | 471, 501, 504 ns | 554, 593, 603 ns | no |
| an index of an eighth of the size, for fewer TLB misses (gets) | 471, 501, 504 ns | 566, 575, 604 ns | no |

The slowest merge runs are the first pass over the buffer, which took page faults on the event loop. A background thread
now commits the pages ahead of it.

A dependent load costs about 300 ns here, and a lookup made two: the slot and the record. With those overlapped, the
largest item in the profile is the copy of 1 KiB from cold memory, so the goal of 0.3 µs is missed by about 0.2 µs. The
expectation that a denser index would help was wrong; its longer probe sequences probably defeat the prefetch.

The prefetch of gets in `ClientConnection` decodes each key twice. In a whole node it still saves 3% of the event loop's
time, as does the prefetch of merges. Without `ScanCache`, a workload with scans needs 50% more CPU time
([ablations.md](ablations.md)).

## Details: Operations

| operation | how it works |
| --- | --- |
| write | Replaces the key's row in the cache, so a hot key reaches the disk once per flush. It never reads. If the key is not cached and the timestamp is above that of every uncached row, the row is known to be the newest. Otherwise it is written as a merge operand, and RocksDB keeps the higher version |
| get | Answered on the event loop if the row, or its absence, is cached. Otherwise it is read in a batch; see below |
| scan | Answered on the event loop if the partition's last scanned range, of one or more pages and up to 256 keys, and its rows are cached. Otherwise a reader thread merges RocksDB's rows with the unflushed ones |
| catch-up | Reads the row cache, if that has evicted none of the changed rows. Otherwise follows the change index in a snapshot, and reads its rows in sorted batches. Scans the shard's key ranges instead if the index has been trimmed, or lists more than one change per 4 keys |
| tombstone purge | After each flush, examines the next 20,000 tombstone copies, plus two for each new one. If a flush or a catch-up is waiting, it stops after 1,024 and leaves the rest to the next pass |
| expiry purge | After each flush, reads the rows of the due index entries, and removes the expired ones. If that has shrunk the store by a third, a compaction of all tables starts |
| dropping a shard | Deletes the tables that have only its keys, unless an open cursor covers them, and writes one range deletion for each of its key ranges. A compaction of the remaining tables starts at once, and frees their space once no older cursor is open. A checkpoint starts too, after which the log's old segments are deleted and the rest of the current ones is zeroed |

The row cache is a circular buffer with a hash index. Eviction spares a row once for each of up to seven uses, and a
full cache admits a row at its second miss. Unflushed rows are never evicted. A
checkpoint starts when they span 40% of the buffer, and writes pause at 90%. A row above 1/64 of the buffer is not
cached, and waits for its flush on the Java heap. Such rows, changed keys with a sort key, and 24 bytes for each other
unflushed row start a checkpoint at 1/24 of the heap or 64 MiB at most, and pause writes at three times that.

Flushes, checkpoint files and new segments are written at twice the rate of the log plus 16 MB/s, so that log batches do
not queue behind them. A flush runs at full speed once unflushed rows span 70% of the buffer, or a catch-up waits for it.
So does a whole checkpoint once the next flush is due, the store is full, or it keeps settled writes of a quarter of `max_unsettled_bytes` on the heap.
