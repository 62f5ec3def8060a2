# Deleting copies

## Problem

A `LEAVING` member counted as a second copy until a map dropped it, and then deleted its rows. With two replicas losing
power at that map and the origin then losing its disk, 3 to 20 acknowledged writes were lost in each of five runs. Random
faults had never found this: the state lasts one round trip, and the final comparison sees it only after a disk loss too.

## The rule

| option | verdict |
| --- | --- |
| wait a fixed time after the seal (the first design) | Proves nothing, and assumed `max_clock_ahead_micros` of 1 s |
| the dropped node compares watermarks with the members before it deletes | A removed node has no peers, so it would never free its copy |
| a `LEAVING` member stops following the streams | It could not serve the clients that still have its map |
| it stops counting, and the others pass a barrier from the members' reports (chosen) | No clock, no new role and no change of the map format |

The barrier also covers `DEAD` members and canceled joins, which were dropped without waiting for a replacement or for a
member's rebuild. A `DEAD` member now stays for the whole copy, so the checkpoint every 2 s became a single one.

`DeletionRule` first had a second case, for a node that replaces its own copy. Transfers by key range then removed every
such deletion, so the case had no caller.

New failure groups came last, so that old and new replica sets were both writable. With one replica down, 50 of 50 writes
were then acknowledged inside the new group. The union of old and new groups would also make valid new sets unwritable, so
the first map simply has the target's groups.

## The oracle

`CopyChecker` counts only copies on members of the newest agreed map. A drop is thus checked when it is decided, and not
when a node learns of it, by which time a fault may have taken another copy.

| what it found | seeds |
| --- | --- |
| a false alarm: an aborted attempt of a write was taken for a copy of its acknowledged retry | 41 of 1,500 |
| a replica cleared its shard before the transfer that replaced it | 1 of 4,000 |
| the first design, with triggers drawn evenly over events and failed members | 5 of 600 with topology changes |
| the same, with a trigger always armed at a drop, and half the faults leaving two survivors | 21 of 600 |

One of 6,000 further seeds found that the client threw when a node shed a request after a map had removed another
replica of its shard.

## Multi-gets across maps

Every newer epoch in a multi-get's context repeated all reads, since a replica may not have known a new origin. A repeated
read also took the epoch for growth and moved the snapshot to the frontier. Frequent maps exhausted the 8 rounds.

The first fix opened a new stream above the watermarks in every replica's status, which made results valid under all later
maps in one round. It was reverted: a new member must open its stream while peers are down, or it holds back the frontier.
Now the control plane starts the stream above the reports that precede the activation. That leaves one map uncertain, so
a result is repeated once.

## Every deletion

A *copy* is a version of a key, on a node, that may be its newest acknowledged one. Only the drop of a member deletes copies, so
`DeletionRule` has one caller: `ShardTransition.dropDepartedMembers`, through `Handover`. That is the only code that removes a member
from a map, whether for a move, a drain, a lower replica count, a canceled join or a forced removal. Nodes carry the decision out in
`DurableState.deleteDroppedCopies`. Calling the rule from the other places below would add a check that is always true.

The list comes from a search for every removal of a row, a write or a file. `CopyChecker` checks the first table after every log batch.

| protocol | removes | why no copy is deleted |
| --- | --- | --- |
| a map that drops this node; `SalvageFinished` | the rows of shards of which it is no member | `DeletionRule` decided it. After a damaged log the node first confirms its map ([damaged logs](damaged-logs.md)) |
| rollback (`ReplicaMarked`) | nothing | It changes the phase. The rows are compared and merged |
| `mergeRow`, `Settler`; catch-up, repair, import and restore | an older version | A newer one of its key is in the same node's log. A restore sends ordinary writes at old versions |
| abort, fence | an undecided write | It was never acknowledged |
| `TransferFinished` | an undecided write that the source has decided | It was aborted, or its row is logged first. While rows are missing it is retained |
| `MissingData` | a retained write | The replica has passed its position, and has every row of its range |
| `RangesRestored` | a row that the source lacks, below its purge horizon | All replicas had made a newer delete durable |
| `GarbageCollector`, `TombstonePurger` | a tombstone | All replicas have settled it and every older write, and no hold covers it |
| `ShardCleared` | a shard's rows | Nothing writes it. The replay of a log of 0.1.0 repeats what that release did |

| files | removes | why no copy is deleted |
| --- | --- | --- |
| `Segments`, `CheckpointFile` | old segments and the previous checkpoint | The store is flushed and both new checkpoint files are durable |
| `LogAppender` | an invalid last frame | No later frame is valid in any segment |
| `CheckpointSalvage` | two damaged checkpoints | Their replacement has their intact frames, and they stay in `damaged/` |
| `StoreRecovery` (there is no quarantine) | a damaged table | Its replacement has every intact block, and the loss is recorded first |
| `StoreRebuild`, compaction | a table | Its rows, or newer ones, are durable in another |
| `DataDirectory` | an interrupted creation | It never held a record. Restoring the identity file used the same marker file for a moment, and no longer does |
