# A lone DEL of 300,000 fields under a key of 1 KiB got OVERLOADED

- **Found by:** an independent tester (a model), on node processes of the default size for 1 GiB.
- **How it showed:** After about a minute, `DEL` failed with "the write buffers or the disk of node 0 are full". A `DEL` of 1,000,000 short fields timed out.
- **Cause:** The purge of tombstones runs on the store's writer thread after each flush. Once the command's first tombstones were old enough, one pass took about 8 s by
  stack samples. The next flush waited for it, and the write buffer stayed full for longer than a write is retried.
- **Fix:** A pass ends once a flush, a catch-up or a repair waits for the thread, and the next pass gets the rest of its budget.
  In one run each on a busy machine, the two commands then succeeded in 59 s and 29 s. A client needs a timeout above that.
- **Cost:** While deletes saturate the store, purging falls behind them, and catches up at later flushes. Not measured.
- **Test:** `TombstonePurgerTest`.
