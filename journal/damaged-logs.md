# Damaged logs

## Problem

A frame with a wrong checksum was already skipped. These faults were not handled:

| fault | result |
| --- | --- |
| a sector that returns `EIO`, in a segment or a checkpoint | The node stopped at every start |
| damage to both checkpoint files | The whole log was set aside, with writes that may have had no other copy |
| damage to the last frame of one segment and the first of the next | It looked like a torn tail, and the frames behind it were overwritten |
| a lost map record | The appends of its shards were ignored. From its initial map, a node deleted a shard that it had left and joined again |
| more damage before the first checkpoint after a recovery | Stale reads: that repair had skipped rows which only the newly lost records made durable |

## Design

`LogRecovery` replays every intact frame and puts `RecordsLost` in place of the others. `LogSalvage` keeps every write after that
record, applies nothing that trades a write for an earlier record, and deletes no row. The replicas then recover as from an old disk.

| option | why not |
| --- | --- |
| refuse only the lost keys | A lost frame does not name them |
| search a damaged checkpoint for frames | Its salt is a constant, so a user's value could pose as one. The salvage follows the length fields, and stops if both files have lost one |
| treat an unreadable last frame as torn | It may hide any number of acknowledged frames, and may be readable at the next start |

## Wrong guesses

- *The frontier's epoch shows that the map is current.* A logged frontier need not have an epoch, so a node with no shard in its initial
  map deleted all rows (2 of about 22,000 seeds of `REPEATED_DAMAGE`). `SalvageFinisher` now waits for a quorum and for all streams.
- *The replay can trust the records after an earlier recovery.* That is the last row above (2 of the same seeds).
- *A checkpoint ends the repetition soon enough.* After a slow flush, a node that had reopened its streams restarted and recovered again,
  beside a newly wiped peer (2 of 51,000 seeds). Streams now reopen only after that checkpoint. Another 11 of those seeds failed because
  writes with no replica were listed as unsettled.

## Result

Three node processes, with a preloaded library that fails reads of chosen blocks with `EIO`. The blocks were in the middle of a
segment; in the body of both checkpoints; and in both headers and the identity file. The cluster was ready after 10, 13 and 8 s on a
busy host, and each export had all keys.

## What remains

- Two replicas of a shard with damaged logs at the same time wait for an operator, as two old disks do. The acceptance keeps every intact write.
- Without a map nothing settles during the replay, so the heap must hold the writes since the checkpoint.
