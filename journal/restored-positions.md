# Positions after a repository restore

## Problem

A [repository restore](backup-repositories.md#restore) ingests rows with another cluster's versions and positions, outside the streams. Three readers conclude from a position that they have every
row below it: a merge's `DeleteProof`, a feed's cursor, and a backup's cursor. Only the last knew of restores. Testers lost a whole keyspace in two ways, and a feed missed one. The simulator then found a fourth reader, the [catch-up of an old image](bugs/image_lacks_restored_rows.md).

## Rule

For a restored keyspace, no position at or below the restore's end proves anything (`Ingestions`). The end is infinite while the hold is active, and then its `endPosition`:
the highest position that any node had received when it logged the end. No copy or cursor that lacks the rows can be past that.

| option | result |
| --- | --- |
| give ingested rows new positions | Rejected on paper: every file would be rewritten, and each replica would choose other positions |
| use the restore's start | Rejected on paper: a snapshot or a cursor from the middle of the restore is above it |
| one end for the cluster | Used below level 6. It expires every feed, and weakens the proofs of all keyspaces |
| exempt only the rows that a member has | Rejected on paper: the only copy may be at a removed node, beside an older backup |
| **the hold names its keyspaces, and is never removed** | Chosen. It takes about 100 bytes for each restore |

A wiped or new node must know the restores before it has their rows. The history of holds goes out at growing intervals, so it could come too late. Every status to a peer
whose replica is not initialized therefore carries them. A merge takes them from all its sources, since a salvaged volume may be the only one that knows.

A state of a hold without keyspaces adds none in a merge, so replies to commands can omit them, and those of release 0.4.0 still decode. Only an admin of all keyspaces may create such a hold.

A cancelled restore has an end like a finished one. From level 6, [its replicas exchange their rows first](bugs/cancelled_restore_leaves_replicas_different.md).

## Evidence

The scenario `RESTORES` restores a keyspace under faults and topology changes, writes to it under the same faults, wipes two replicas, and merges them with an earlier backup and
snapshots of volumes, beside feeds and a chain of backups. Without the rule in `KeyMerge`, one of its first two seeds fails. Of 700 seeds, one found the old image and one an open decision
of the register, which was not traced. With the image's fix, 500 further seeds had no violation. Feature level 5 has only scripted tests.

Of 120 seeds with cancellations, 32 cancelled and one failed. That one (101) finishes its restore, and also fails without this change: after damaged blocks at every node, two wipes and two old disks, a join waits for ranges that all replicas lack. It was not traced further.
