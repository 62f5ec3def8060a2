# A second disk loss during a rebuild

## Problem

A rebuilding replica counted as a lost copy until it had copied every row, which takes hours for a large store. A second lost disk in that time stopped the shard until
`accept-loss`, although the third replica had every row.

## Decision

A `RECOVERING` replica becomes `COLLECTED` without its rows once each peer alone has all that the lost disk had. It opens no stream before the rows are copied, so its original volume can still return.

| variant | result |
| --- | --- |
| every peer has all rows | Wrong. The third replica can lag in the first node's stream, whose last write only the second has. The shard then served the older value (`SecondDiskLossTest`) |
| **and the whole stream, and no gap** | Chosen |
| also while the first node is still down | Unsafe. The third replica cannot tell a dead node from one that it does not hear, and that commits a write with the second just before both disks are lost. `SecondDiskLossTest` has that execution. It needs a logged exclusion; until then, replacing the dead node ends the exposure |

## Anti-entropy on the same stores

A round's hash range grew sixteenfold over the hashes of other shards, and the next round then read a whole shard. A read now ends at 4 MiB, and the range shrinks.
The first form also made the responder skip a truncated sample. A replica that lacks many rows asks for exactly such ranges, so the responder answers from the prefix.
