# A burst of feed reads over large values blocked transactions for 40 s

- **Found by:** an independent tester (a model).
- **How it showed:** After 600 reads of the first page of a copy, `INCR` was refused for 38 to 44 s.
- **Cause:** Each of the 128 queued scans read up to 360 MiB, also after its client had timed out.
- **Fix:** A scan of keys ends its page once it has read 4 MiB of rows. A queued scan still runs after its client has left, but the queue now holds about 0.5 to 1 GiB of reads at most.
- **Cost:** `SCAN` and `KEYS` take a page for each 4 MiB of values.
- **Test:** `StoreTest.endsAPageOfKeysByTheValuesThatItHasRead`.
- **Still open:** in two later runs `INCR` was refused for 20 and 25 s, against the script's limit of 15 s. Cancelling a queued read whose client has left is untried. `testing/known-bugs/run abandoned_feed_reads_block_disk_reads` is expected to fail.
