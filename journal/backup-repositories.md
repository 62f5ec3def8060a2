# Backups by the nodes

## Problem

[The first backup](backup-cut.md) needed every node, sent all rows through one machine, and lost everything at a restart or a map change. For 2 PB that is 18 days
at 10 Gbit/s, in which no node may restart.

## A cut with down nodes

The old cut at T waited until every stream was complete up to T. A down origin's stream never is.

| option | result |
| --- | --- |
| pass a down origin by its fence, and fail otherwise | Rejected on paper. Two down replicas of one shard have no fence, and with 10 of 1,008 nodes dead about a third of the clusters have such a pair |
| one common context, chosen in an extra round | Rejected on paper. It needs a barrier of all nodes inside the limit on settling |
| **each export reports what its rows depend on, and each cut what it covers** | Chosen. One check, that the first is inside the second, serves fences, caps, gaps, hidden writes, residual dots, a broken snapshot and a late request |

A cut is a snapshot cursor, so settling waits only until the replica has reached T, and no longer for a final pass. T is chosen 1.3 s ahead, and no node waits for another.
A round that fails keeps its segments, so the next is shorter.

If a stored row depends on a write that only down nodes have, there is no cut. Leaving such rows out does not help: they have overwritten the versions on which other rows depend.

## The cursor

"Rows above the last cut" is wrong. A fenced origin that returns commits its undecided writes at their old positions, behind the cut. "Rows above the position that is settled in all streams" is right, but
stands still while a node is down, so each increment would repeat the whole outage. `SettledCursor` keeps a position for each lagging stream, and uses it only once that stream has settled something above it.
In the run below, the increments stayed at 2.1 to 2.9 MB in the outage, and the first after it had 12.7 MB.

## Keeping tombstones

| option | result |
| --- | --- |
| an import's `PurgeHold` for each backup | Rejected on paper. It cannot move forward or end early, so tombstones would always stay for the whole retention |
| a retention time in the map, as for change feeds | Rejected on paper, for the same reason, and a backup would need the control plane |
| **a logged `BackupHold` that the command sends to each node** | Chosen. It needs no propagation, because safety does not rest on it: a replica whose horizon has passed the cursor refuses the cut, and the shard is scanned again |

## Restore

| option | result |
| --- | --- |
| an import by each node | Rejected on paper. An import takes 37 to 48 CPU s/GB at each replica, and one version for all rows needs a merge of the chain first |
| mark all ranges as missing, and fill them | Rejected on paper. Repairs between the peers and the detection of lost ranges would both need exceptions |
| **every replica ingests the files with their old versions** | Chosen. Files commute, so a chain needs no merge, and revisions and the headers of hashes keep their meaning |

Ingestion is outside the streams, which needs five rules. A hold stops all purges, since a tombstone may arrive before its value. Anti-entropy pauses. The settled bounds are raised, or a wiped replica would copy nothing.
A node whose replicas change starts again, since a copy from a peer that has not finished drops rows. Backups of the new cluster start new scans. The simulator's scenario `RESTORES` covers these, and `RepositoryBackupTest` wipes a node during and after a restore.

A restart also makes a node start again, because its progress is in memory. At 7 TB that can cost 10 to 19 hours.

Reading the old restore found a bug: it gave the expired fields of a hash new versions, and so brought them back.

## The repository

There is no lock. A conditional put decides between two commands, and a prune skips the objects whose number is above the newest backup's. Each backup lists all its segments, so a prune follows no chain. At 2 PB that list
has about 500,000 entries; that size was not run.

The AWS SDK with [Apache's HTTP client](bugs/s3_early_refusal_loses_store_message.md) adds 11 MB of jars and no Netty. Its first request takes a second or more, so a node opens the cut before it creates the client.

The schedule is a command and not a service of the nodes, which then store no credentials and elect nobody.

A backup into a local directory uses the same exports, and converts them to the old format. `BackupSource` and `BackupTaker` remain only for feature level 4.

## Wrong guesses

- Every failed round lengthened the lead of the next by a quarter. After an accepted loss each replica refused in turn, and 11 of 700 seeds had no backup within 30 s. Only a late request lengthens it now.
- A source that answers its polls was assumed to work. One with a stalled disk does answer, so a task now moves when its node has not been live for 15 s.
- A prune was assumed to free the objects of a failed backup. It keeps them until the next is complete, which a full store may never allow. A failed export now deletes its own.

## Evidence

Simulator seeds from 1,000,000,000 take backups continuously, and check each as one multi-get of all keys. Of 2,660 seeds, none had an inconsistent backup, apart from keys whose loss an operator had accepted.
Each of six removed rules fails `BackupCutTest`: the lagging streams, their condition, the check of dots, the check of the horizon, the unsettled writes and the hold.

The main job at 3,000 ops/s on 12 node processes with TLS, with a backup every 10 s: all 19 succeeded, in 6 to 11 s, and in 20 s at the start of the outage of two groups. The five in that outage named the five down nodes. The
last had the same export as the cluster, and the history had no violation.

By hand on node processes: a full directory, a full and a missing bucket, a killed command, two commands at once, a split and move, a pause and a stalled disk of the source, and a killed restore that was continued through the restart of a site.

The machine's load average was 35 to 140 during all measurements, so the times in [the manual](../docs/performance.md#backups) are upper bounds.
Its CPU times at 1.84 GB include 4 to 7 s of compaction that the import had left.

The runs below preceded the dictionaries and the 8 KiB blocks of range files, which cut the stored bytes by a fifth. A restore has since taken 6.5 instead of 3.6 CPU s/GB, in one run each under different loads.
Both miss the target of 3. The store's threads that verify each file take 68 to 77% of that. The CPU times of the full `file://` backups at 1.84 GB exclude 9 to 12 s of compaction.

| `causalkv backup …` with a `file://` repository | 0.18 GB | 1.84 GB | 1.84 GB, SeaweedFS on the same cores |
| --- | --- | --- | --- |
| `create --full`: bytes stored per byte | 0.35 | 0.36 | 0.36 |
| seconds; CPU seconds of all nodes | 6; 3.3 | 22 to 25; 23 to 25 | 36 to 41; 27 to 31 |
| `create` after 1% of the keys have changed: share of the full size | 0.99% | 0.99% | 0.99% |
| `create` after 2,000 keys have changed: seconds; CPU seconds; MB read | 4.9; 1.4; 21 | 4.4; 1.4; 14 | 6.5; 1.0; 15 |
| `restore`: seconds; a node's CPU seconds; bytes that it writes per byte | 3.4; 1.4; 0.36 | 9.7; 6.6; 0.40 | 14; 9.6; 0.39 |
