# Under writes of 4 MB, a pause of 1.5 s of one node stopped another with OutOfMemoryError

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** five sites at the default sizes of a 1 GiB host (heap 307 MiB). One client at each site kept 8 puts of 4 MB in flight, and every
  3 s one node was paused for 1.5 s. Within 3 to 9 pauses a running node exited. So did a variant with three sites and readers of a partition of 60 MB.
- **Cause:** the budgets were separate, and their sum exceeded the heap. The replication limit was 134 MB, and six heap dumps had 268 to 276 MB of values:

  | owner | most MB in a dump | why it was not limited |
  | --- | --- | --- |
  | only the checkpoint in flight | 108 | the limit took the maximum of this and the next; the checkpoint was always paced |
  | spilled rows of the store | 88 | the same |
  | entries of catch-ups | 80 | not counted |
  | appends behind a gap | 32 | not counted |
  | range snapshot | 60 | not counted |
  | undecided writes, retained while rows are missing | 128 | not counted, and retained for intact ranges too |

  Pacing follows the log's rate, so a checkpoint also stalled writes and catch-ups for 8 to 30 s once they waited for it.
- **Fix:** `DurableState.exceedsReplicationLimit` adds all of these. Above the limit, client writes are refused too, and one catch-up at a time receives
  entries. Above 3 times `max_unsettled_bytes`, snapshots and outgoing catch-ups that hold settled writes are dropped, and that catch-up waits for their memory.
  A replica that is short of memory does not let rows be deferred. A checkpoint is not paced while the next flush or the heap waits for it.
- **Cost:** earlier `OVERLOADED` and serial catch-ups under such a load. A sum over the replicas and transfers for each write and append; not measured.
- **Remaining risk:** the one catch-up proceeds if only it and the unsettled table hold the memory, since nothing else can let writes settle.
- **Test:** `DurableStateTest`, `CheckpointerTest`, `RangeSnapshotsTest`, `ReplicaTest.countsRetainedWrites...`, `StreamFollowerTest.countsBacklogs...` and
  `LargeTransferTest.boundsTheEntriesThatAllCatchUpsOfAReceiverHold`. On node processes, the variant passed 3 of 3 runs of 25 pauses.
- **Cost on the main job:** measured only [together with all other fixes](../earlier-performance.md#the-cost-of-the-fixes). The median fell from 16,074 operations per CPU second at b73def67 to 15,190 at 86cc9f83, in separate series.
