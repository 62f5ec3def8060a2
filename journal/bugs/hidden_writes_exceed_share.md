# One session's hidden writes filled the whole unsettled table

- **Found by:** an independent tester (a model).
- **How it showed:** A session that had crossed a partition wrote 53 MiB in 4 s, where 3 MiB are allowed. All other writes then
  got `OVERLOADED` until the heal.
- **Cause:** A write counted as hidden only once the settle frontier had passed it, which can take over a second.
- **Fix:** `StalledWrites` counts every unsettled write whose dependencies exceed a cap: the node's own at their admission, and
  those of its peers within 250 ms. Hidden writes also no longer count toward the limit for other writes.
- **Cost:** While hidden writes arrive and the table is above their share, a pass over the table four times a second; not
  measured.
- **Test:** `StalledWriteTest.limitsABurstOfHiddenWritesToTheirShare`.
