# An import resumed on another machine accepted a changed file

- **Found by:** an independent tester (a model).
- **How it showed:** It exited 0, and half of the keys kept the values of the first file.
- **Cause:** Only the local progress file identified the input.
- **Fix:** Before its first write, a part records 64 bits of its input's digest in the `PurgeHold`. The first available node keeps
  the first digest that it gets. Different digests from two sides of a partition merge to a value that refuses both inputs.
- **Cost:** A hold may carry digests, in log records and statuses, from feature level 3: 10 bytes for each part that has begun and
  is unfinished, and at most 4,160 of them. Below that level, and for a part that an earlier release began, only the progress file
  knows the input.
- **Test:** `ImportInputTest.refusesChangedValuesOfOnePartOnAnotherMachine`, `PurgeHoldDigestTest`,
  `PurgeHoldTest.keepsTheFirstOfTwoDigestsThatArriveInOneBatch`.
