# An outdated removed node filled a lost range, and brought back deleted keys

- **Found by:** an independent tester (a model), on node processes. No release had it.
- **Symptom:** A failed node was replaced, and stayed in the map as `DEAD` because its replacement started late. Keys were deleted and purged. Then a second
  replica was wiped, and the third had a bad block. The removed node started and logged `lost_writes_returned`. After `accept-loss`, 17 of 100 deleted keys had their old values.
- **Cause:** [The return](returned_volume_skips_damaged_range.md) compared the purge horizon with the node's current frontier. A `DEAD` member receives the frontier, but no writes.
- **Fix:** When a map drops a replica of a dead node, the node records the position up to which the replica had every write (`RetainedPositions`): its lowest
  `complete` watermark, lowered to the start of any gap or of rows that a catch-up has deferred. It fills a range only if that position has reached the horizon.
  The frontier at that moment would not do, because it can arrive before the map. Replay computes the position again. A checkpoint keeps it in a `HorizonAdvanced`
  record, which earlier releases ignore for a shard with no replica.
- **Safety:** Only tombstones at or below the horizon are purged, and the node has every delete up to its position.
- **Cost:** The position is 0 if the replica was not initialized, as after a damaged log, or if an earlier release wrote a checkpoint after the drop. Once the horizon
  is above 0, such a node fills no range and logs `lost_writes_not_returned`.
- **Unchanged:** A delete above the horizon that only the lost range held is part of the accepted loss. A node with damaged rows still writes its intact ones, and logs `lost_writes_not_returned`.
- **Test:** `RetainedPositionsTest`. `RemovedNodeRangeTest` and `ForcedRemovalTest` check that a current node still fills the range.
- **Also seen:** In one of two runs with the fix, 9 overwritten keys had their previous value after `accept-loss`, which the acceptance allows. No deleted key returned. The source of those values was not traced.
