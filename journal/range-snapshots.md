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
