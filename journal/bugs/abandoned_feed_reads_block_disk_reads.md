# A burst of feed reads over large values blocked transactions for 40 s

- **Found by:** an independent tester (a model).
- **How it showed:** After 600 reads of the first page of a copy, `INCR` was refused for 38 to 44 s.
- **Cause:** Each of the 128 queued scans read up to 360 MiB, and then its values, also after its client had timed out.
- **Fix:** A scan of keys ends its page once it has read 4 MiB of rows. That alone left 20 to 25 s. At most 32 pages of feeds and listings now wait for a node's disk, and `INCR` succeeded after 0.5 s (one run).
- **Cost:** `SCAN` and `KEYS` take a page for each 4 MiB of values. A further page waits 100 ms, and then gets `OVERLOADED`.
- **Test:** `StoreTest.endsAPageOfKeysByTheValuesThatItHasRead` and `FeedTest.boundsThePagesThatWaitForTheDisk`.
