# Two bursts of deletes stopped all replicas

- **Found by:** an independent tester (a model).
- **How it showed:** After 300,000 and then 130,000 deletes of keys of 1,000 bytes, all three replicas exited with
  `OutOfMemoryError`.
- **Cause:** A pass of `TombstonePurger` held three copies of each of up to a million keys.
- **Fix:** A pass streams its deletions into the table, and holds one batch of keys and a bit for each tombstone. Smaller
  passes would have added many overlapping tables.
- **Cost:** A pass that purges iterates over its tombstone copies three times instead of once. Not measured.
- **Test:** `StoreHeapTest.holdsFewKeysDuringAPurge`.
