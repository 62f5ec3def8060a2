# Under writes of 4 MB, a pause of 1.5 s of one node stops another with OutOfMemoryError

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit 87065ccd.
- **Status:** open. No fix has been tried yet.
- **Trigger:** five sites at the default sizes of a 1 GiB host (heap 307 MiB, storage 205 MiB). One client at each site keeps 8 puts of 4 MB in
  flight. Every 3 s, one node is paused for 1.5 s. Variant: `--site-count 3 --reader-count 2` also reads one partition of 60 MB.
- **Expected:** `OVERLOADED` or timeouts, and no exit.
- **Got:** within 3 to 9 pauses, a running node **exits with `OutOfMemoryError`**.
- **Runs:** 2 of 2, and the variant 2 of 2. With 4 puts in flight and rarer pauses, 4 of 7. With 3 puts a second for each client, 0 of 2: the load
  must saturate the cluster. The machine's load average was 50 to 85 on 32 cores. **Control** (no pauses): 0 of 1, and 0 of 2 with 4 puts in flight.
- **c407f588:** has it too (1 of 2, and the variant 1 of 1), so it is no regression.
- **Cause:** the budgets are separate, and their sum exceeds the heap. The table has the MB of values in four heap dumps, by the object that
  references them. The replication limit is 134 MB, and each dump has 268 to 276 MB of values.
- | owner | 5 sites | 5 sites | variant | variant | | --- | --- | --- | --- | --- | | unsettled table | 36 | 76 | 52 | 28 | | only the checkpoint in
  flight | 108 | 64 | 80 | 84 | | spilled rows of the store (`Generation`) | 88, none in the checkpoint | 48 | 56, none in the checkpoint | 12 | |
  incoming and outgoing transfers | 28 | 60 | 12 | 40 | | backlogs (`StreamFollower`) | 4 | 20 | 0 | 32 | | range snapshot | 0 | 0 | 60 | 60 |
- 1. state/DurableState.java:192 charges `max(retainedBytes, store.getHeapBytesIfFull())`, but the two are disjoint once the checkpoint's rows have
  been flushed and later writes fill the store. A step of 128 writes (state/Settler.java:14) moves the whole table into the store, and so out of the
  charge. 2. The entries of catch-ups are not charged (recovery/IncomingCatchUp.java:57, recovery/OutgoingCatchUp.java:62), which the journal lists as
  open. The backlogs are outside the limit, and since 9c6b5554 a busy stream keeps more (replication/StreamFollower.java:64). 3. The only range read
  takes 64 MiB whatever else the heap holds (request/RangeSnapshots.java:144). 4. The checkpoint is always paced (storage/log/SegmentedLog.java:205),
  so it retains its values for seconds, and no flush starts until it ends (state/Checkpointer.java:27).
- **Fix to try:** charge the sum in 1; add catch-up entries, backlogs and range snapshots to `exceedsReplicationLimit`; do not pace a checkpoint while
  the store is full or that limit is exceeded.
- **Test:** `testing/known-bugs/run paused_peer_large_writes_heap`, which is expected to fail.
