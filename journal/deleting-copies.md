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
