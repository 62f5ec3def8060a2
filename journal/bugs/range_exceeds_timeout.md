# `getRange` and `getPartition` ignored the client's timeout

- **Found by** an independent tester (a model).
- **How it showed:** 60 MiB from a replica 104 ms away took 9 s, with a timeout of 5 s.
- **Cause:** each page of 1 MiB had a deadline of its own.
- **Fix:** the Java client has one deadline for the whole read. So that large ranges still fit it, a node doubles the pages of a snapshot up
  to 8 MiB. The Redis port, whose users cannot set the timeout, keeps one for each page.
- **Cost:** a read that needs longer than the timeout now fails, such as 500,000 small items at 100 ms for each 10,000.
- **Test:** `DeadlineTest.appliesOneTimeoutToAllPagesOfARange`, `RangeSnapshotTest.doublesThePagesOfALargeRange`.
