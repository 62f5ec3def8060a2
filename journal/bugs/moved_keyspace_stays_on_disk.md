# Values of a keyspace that was moved out of a region stayed in the old node's files

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** after `set-keyspace --regions europe`, the tables of a node in America had the values for 2 to 3 minutes, and its log until new
  frames overwrote them. About 26 appeared in every later segment.
- **Cause:** segments are reused without being cleared, a frame's padding repeated the bytes of an earlier, larger frame, and nothing compacts a small range deletion.
- **Fix:** the padding is zeroed. Dropping a shard starts a checkpoint, after which `SegmentEraser` deletes the old and the spare segments and zeroes
  the unused parts of the others. A marker file repeats that after a crash. `RangeCompactor` compacts the deleted ranges.
- **Cost:** after each drop, a checkpoint, the writes that create the segments again, and a compaction of the tables that overlap the shard; not measured.
- **Remaining limit:** a restart cancels that compaction. The values then stay in the tables until an ordinary one reaches them.
- **Test:** `ErasureTest`.
