# A flush of long keys exhausted the heap, and again at every start

- **Found by:** an independent tester (a model).
- **How it showed:** With a heap of 307 MiB and a row cache of 1 GiB, about 300,000 new keys of 1,000 bytes stopped the
  replicas with `OutOfMemoryError`. They replayed the same rows and exited again.
- **Cause:** A flush collected its whole change index on the heap, because the index follows the rows in the table. The
  lists of dirty records, 16 bytes or more for each, were outside the write buffer's heap budget too.
- **Fix:** A second pass over the rows writes the change index one block at a time. The lists of dirty records count toward
  the heap budget, so they start a flush and pause writes as spilled rows do.
- **Cost:** One more pass over the flushed rows, and an earlier checkpoint after very many small rows (2.8 million with a
  heap of 1.5 GiB, by calculation). Not measured. The stored bytes are unchanged.
- **Tests:** `FlushHeapTest.holdsFewKeysDuringAFlush` and `StoreHeapTest.countsTheHeapThatListsCachedRows`.
