# Values of a keyspace that was moved out of a region stay in the old node's log, and some are copied into every new segment

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. No fix has been tried yet.
- **Trigger:** 5,000 values of `profiles` have a replica at us1. `topology set-keyspace profiles --regions europe` completes. us1 then takes 10 writes
  a second of another keyspace.
- **Expected:** soon afterwards no file of us1 has such a value.
- **Got,** by a search of the files for the plain text, in 5 of 5 runs (the times are from the longest): - the table files have them for 2 to 3
  minutes; - the old log segment is renamed for reuse, and has all 5,000 until new frames overwrite it, here after about 5 minutes. That time depends
  on the node's write rate. After a move of 150 MB, the segments had about 3,600 values when the table files were already gone; - **26 or 27 values
  appear in every segment that is written afterwards**, still after 9 minutes, when all segments had been reused.
- **Control:** the keyspace is restricted before it is written: no file of us1 has a value.
- **Cause:** `Segments.recycleSegments` (Segments.java:123) renames segments without clearing them. `FrameWriter.finishFrame` returns the frame up to
  its 4 KiB boundary without zeroing the padding, so each small frame writes out what an earlier, larger frame left in the buffer.
- **Elsewhere (from the code):** deleted and overwritten values remain in the same two ways.
- **Fix to try:** zero the padding. After a shard is dropped, take a checkpoint, and delete the older segments instead of reusing them. State the
  deadline in docs/topology.md.
- **Test:** `testing/known-bugs/run moved_keyspace_stays_on_disk`, which is expected to fail.
