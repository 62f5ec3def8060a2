# A whole range from one snapshot

## Problem

Each page of a scan was a snapshot, but `HGETALL` joined pages. With a field of 1 MiB between a message and its reply, a writer
that updated both between two pages made the reader see the reply without its message.

## Options

Only the last was built, so the others have no figures.

| option | why not |
| --- | --- |
| validate each page under the united context and read it again, as a multi-get does | a page stays valid for about a second. A read of 64 pages over a round trip of 200 ms would never finish under writes |
| a fuzzy pass, then passes over what has changed, with no state on the node | the last pass must fit one frame, so it fails once a writer changes more than that in the frontier's lag |
| one reply of up to 64 MiB | it blocks the connection and the loop, and a hedge sends it twice |
| **the node takes the snapshot and holds it while the client pages** | chosen. It costs memory on the node, and a failure of that node restarts the read |

The store has no snapshots that include the row cache, and needs none. A scan registers for the rows that are merged into its
range while it reads. Those rows and the pages are the store's contents at the moment the last page arrives, and the unsettled
writes are merged in that same event. Single pages now work the same way, so their later rounds no longer read the disk.

Tombstones count toward the memory of a read, because an older write may still arrive that one of them must hide.

## Details: Scans and multi-gets

Both return one snapshot: if one result depends on a version of another key that was read, that version or a newer one
is returned. Each result comes with `validUntil`, the position up to which its replica has no newer version. After the
contexts of all results are united, a result is final if the union stays below that position, and is otherwise read
again under the union (`ReadValidity`). The client does this for a multi-get, and the node for a scan.

A repeated get returns the oldest correct version, and a node that serves such reads settles one second behind F, so
that version is still there. The rounds therefore end even on hot keys. After 8 the request fails.

A scan first reads its range from the store, and records the rows that settle meanwhile (`StoredRange`). Its rounds then run
within one event, so no write comes between them. They visit the unsettled writes in key order, up to the end of the page
(`UnsettledRange`). Once the scans of one tick have visited 16,384, a scan that needs over 512 waits for a later tick, or gets
`OVERLOADED`.

A read of a whole range keeps tombstones only up to 1/64 of `max_unsettled_bytes`. Of the others it keeps the dependencies and the
highest timestamp. A write at or below that timestamp may have lost to one of them, so its key is read again.

The replica keeps the result of such a read while its client fetches the pages, for up to 5 s for each MiB of the last new page
(`RangeSnapshots`). When memory is short, it evicts those that are read at less than 1 MiB a second, or have not been read for 5 s. If the snapshot is gone or
the replica fails, the client starts again.

These reads and snapshots share half of `max_unsettled_bytes`, which only the largest may exceed (`RangeMemory`). A further eighth is reserved for
the partitions whose current reads have together read no more than that. For a second after a partition with less than a quarter was refused,
a partition with more keeps only its oldest read.
