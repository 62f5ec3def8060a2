# Each put into a hash with an expiry scanned its tombstones

- **Found by:** an independent tester (a model), who checked the [partition mask](../partition-mask.md). No release had it.
- **Symptom:** With 200,000 retained tombstones, `HSET` took 1.3 to 5 s at a load of 85, and could time out.
- **Cause:** The origin's check for an emptied hash searched from the lowest sort key each time.
- **Fix:** `LiveFieldFinder` first gets the field that it found last, the one that was put last, and the put's own. A page from the end alone had not helped with random names.
- **Test:** `EmptiedHashTest.putsBesideKnownFieldScanNothing`.
- **Cost:** Up to 4,096 remembered keys on each node. A put still searches if none of the three is live.
