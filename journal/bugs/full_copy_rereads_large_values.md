# A full copy read each large value over 100 times

- **Found by:** an independent tester (a model).
- **How it showed:** A copy of 105 MB read 12 GB from the disk.
- **Cause:** A scan of keys read up to 1,000 values, and counted only their keys toward its page. The feed delivered 2 MiB of them, and listed the others again.
- **Fix:** A scan of keys ends its page once it has read 4 MiB of rows.
- **Cost:** `SCAN` and `KEYS` take a page for each 4 MiB of values.
- **Test:** `StoreTest.endsAPageOfKeysByTheValuesThatItHasRead`.
