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

## What remains

- A survivor that has heard nothing of the loss cannot tell it from an outage, and answers as in one.
- A member that acknowledges writes without its volume forgets them at the remount, as after an undetected rollback. They
  are lost without a record if their origin loses its disk before any replica has caught up.
  While the third replica is down, the member cannot open its stream, so the remount is not detected as a rollback. The three
  disks then equal those of an execution with one wiped disk and no such write, which must be served. A fix needs a record
  outside the data volume, or must refuse these writes.
- A wiped member remembers only in memory that a dead member had sealed its own stream while leaving.
