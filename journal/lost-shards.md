# Missing volumes and lost writes

## The problem

Two executions of 305a098 gave wrong answers.

1. All replicas of a shard started without their volumes. Empty replicas could not tell that from a new cluster, so they
   created the shard again, and a session got "not found" for its own write. The volumes then looked rolled back.
2. The two holders of a write were removed by force. The survivor sealed their streams, its watermarks then covered the
   write, and it served the older value. Two wiped disks beside a lagging third did the same.

Both advance a watermark over positions that nobody can vouch for. The rule is now one predicate, `LostCopies`: a write
was durable at two sites, so it may be gone exactly if members at two sites have lost their copies.

## Where a shard's creation is recorded

| Option | Why not, or why |
| --- | --- |
| In the control plane | It lives in the data directories, and starts only with the first topology change |
| An explicit `init` command | Safe, but the documented deployment has no such step |
| A permit file that the node deletes | Configuration management copies it back |
| A marker that the node writes, alone | A cluster of 0.1.0 has none, so its first start after the upgrade would be unprotected |
| **The marker, and a map that says that its nodes write one** | Chosen. Founders get the start position 1 instead of 0, which needs no new map format |

A node that cannot write the marker creates nothing, since each of its starts would look like the first. The log records
`NEW` before the marker is written, and the port opens after both, so a crash during the first start needs no operator.

A rebuilt host loses the marker too. The peers of its other shards expose it. In the first version two such hosts
created the shard while the third was still hearing from those peers, so creation now waits one failure timeout.

## Waiting for volumes, or going on without them

The first design let two empty members record the loss and continue their streams, and merged a volume that returned.
It was dropped on paper: writes acknowledged by two temporary directories are really lost when both volumes are mounted
over them, so the repair would itself lose data. The two streams therefore stand still, and a volume that returns is only
a lagging disk. A dead member's disk cannot return, so its loss is recorded at once and the removal completes.

A rollback is detected for the whole node. A node that opened its stream in one healthy shard would thus give up its
volume in the shard that needs it, so it opens all its streams or none (`COLLECTED`).

Each rule was removed in turn, and 100 seeds of `DISK_LOSSES` were run:

| Removed | Failing seeds |
| --- | --- |
| the refusal of reads | 41, stale reads |
| the check before creating a shard or continuing a stream | 23, stale reads |
| waiting for two missing disks | 17, a loss that no volume ends |
| opening all streams together | 10, no recovery |

## What the simulator found

- A joining member compared its start position of 0 with a status from after its activation, and took itself for wiped.
- Two wiped members and a dead one could be neither recovered nor replaced: creation waited for the dead member, and its
  removal for a source. A declared loss no longer waits for members that are down.
- A survivor with one damaged block counted as wiped, which blocked a forced removal for ever.
- A sole survivor that had restarted suspected nothing, because it had no cluster time yet.

## A remount, then a lost disk

A member ran without its volume, was rebuilt and acknowledged a write. It was then remounted, and the origin was wiped. The three
disks equal those of an execution with one wiped disk and no such write, so the shard served the older value.

| Option | Why not, or why |
| --- | --- |
| A rebuilding member acknowledges nothing | Safe, but a shard with one wiped and one dead member is then unwritable. It is the fallback where the host has no writable storage |
| The peers record the disk that last acknowledged | In this execution the only peer that saw the temporary disk is the one that is wiped |
| The host records its last disk, and any other is rolled back | If all nodes start without their volumes, every volume is then rolled back, and the shard needs an operator |
| **The host records which origins a temporary disk has acknowledged** | Chosen. The volume then counts as lost only for those origins, so all volumes can still return in any order |

The host record is written at a change of disks, for each origin of a rebuild, and at a new time origin. A normal restart writes nothing.

## A volume that returns after its loss was recorded

`VOLUME_FAULTS` removes one member by force while another lacks its volume, which no scenario had done. The loss is recorded, the
streams pass the writes, and then the volume returns with their only copy. It dropped the unsettled ones and kept the rows, so after
an acceptance the replicas gave different answers: 26 failures in the first 2,500 seeds.

| Option | Why not, or why |
| --- | --- |
| Delete those rows | Consistent, but it destroys the last copy of acknowledged writes |
| Record no loss while a disk is missing | A wiped disk looks the same, so a forced removal would never complete. A declared loss has the same problem |
| Write them again through the stream | The returned replica keeps the old position for an equal version, so a catch-up from it would skip the row |
| **The peers take all ranges for missing, and repair them** | Chosen. It copies the shard once more, and adds no kind of transfer |

[One merge](shard-merge.md) has since replaced this offer. Its first version offered only the writes below the recorded loss. After reused time they can lie above it (3 of 4,600 seeds).

## Refusing without a log record

A replica logged its suspicion every third tick, and answered until then. Reads now compute it from the map and the statuses,
but only for shards with a collecting member or a new map. A suspicion also kept its first bound when a further disk was lost.

## Losses that were none

- A rollback marked a replica that the node had joined afterwards as empty (10653104). The disk now logs when it learned of each
  membership, and keeps those that are later than the position that exposes the rollback. The start position does not tell: a member
  can be joining in the image and activated in the lost run.
- 10991056 had been filed with it, but had no rollback. A founder learned a newer map before it had logged its first, and so was not `NEW`.

## Result

Before these changes, 73 of 400 seeds of `VOLUME_FAULTS` had a stale read, and 11 destroyed or lost a write. At a381a713, 20,000 seeds
of the default mix passed, and 13 of 50,000 of `VOLUME_FAULTS` failed:

| Seeds | Cause | State |
| --- | --- | --- |
| 42307782 | A remounted replica continued the fence of an origin that it had acknowledged since | fixed |
| 42321181 | A write that was undecided at a late rollback was acknowledged with one copy | fixed |
| 42343011 | The purge horizon passed a write before it was offered | fixed |
| 42330434 | An acceptance never finished for a range that was missing in two parts | fixed |
| 42306155 | Seems to be a false alarm: the oracle counted a row in a damaged block that nobody had read yet | open |
| 42344748 | A stale read. Both holders were remounted, and both had lost their host records. Distrusting that would need an acceptance whenever all volumes move to new hosts | open |
| seven others | A write below a destroyed dependency. In the two that were traced it came from a [site's session](cluster-time.md#time-that-only-lost-disks-had-logged) | open |

With those fixes, and with the availability oracle in this scenario too, 9 of 15,000 further seeds failed. One had that last kind of
violation. In 42611067 a replica answered an old context from a deferred range that was lost, which is fixed. The other seven are
refusals or delays that were not traced: 42600679, 42605954, 42607641, 42609612, 42614145, 42614353 and 42614677.

## What remains

- A survivor that has heard nothing of the loss cannot tell it from an outage, and answers as in one.
- A disk image has the id of its disk. If a node is restored from one while the only other holder of a write is wiped, nothing records that write.
- A wiped member remembers only in memory that a dead member had sealed its own stream while leaving.

## Details: Lost disks

In `DISK_LOSSES` and `VOLUME_FAULTS`, `DestroyedCopies` decides for each shard whether it may lose writes. That needs one of these faults:

- Two members were wiped, were removed by force, lost their host record, or discarded a temporary disk that had extended their own stream.
- One did, and another's temporary disk had followed its stream.
- Blocks were damaged while a member had a temporary disk, and every member was damaged, destroyed or remounted.

The simulated operator runs the production merge, and often interrupts it. It accepts a loss only there, and in [two cases](loosened-checks.md#details-what-the-simulators-oracle-exempts) that may lose no write, which
`oracle.acceptances_without_loss` counts. Any other shard must recover by itself, and in `DISK_LOSSES` all must unless two disks were destroyed or a block damaged. Before an acceptance, no replica may answer a new session
with less than a write that no disk holds, or with a value whose delete was purged.

## Details: Lost copies

A replica that starts without its data is `EMPTY`, then `RECOVERING` until it has collected its stream (`ReplicaPhase`). That does not wait for the rows if every peer has all rows, no gap and the whole stream. Only
a node's [first start](../docs/deployment.md#the-first-start) makes it `NEW`, and a shard is created only if all its members are
(`ShardCreator`). A peer that has the node's stream, or a frontier that has passed a member, exposes a host that has lost its record of that start. The earliest creation spreads to all nodes, which refuse older tokens (`ClusterCreation`).

Acknowledged writes may be gone if members at two sites are `EMPTY`, `RECOVERING`, or dead and not yet sealed (`LostCopies`). Each
replica then refuses keys that have no version above the loss, and purges no tombstone (`ShardLoss`). The refusal follows from the map
and the statuses at once, before it is logged (`LossMonitor`). If the loss began before the [time origin](../docs/protocol.md#time), it covers all versions.

| The two members | Their streams |
| --- | --- |
| both run without their data | Stand still, in all their shards, so that a disk that returns is merely behind. They continue once one has returned, or an operator has accepted the loss |
| at least one is dead | Continue or are sealed once every replica has logged the lost positions. The refusal lasts until an operator accepts the loss |
