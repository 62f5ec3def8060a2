# The I/O threads of one client used different clusters

- **Found by** an independent tester (a model).
- **How it showed:** with two threads and seeds of two clusters, 10 of 10 resumed sessions did not find their own write.
- **Cause:** each thread discovered a cluster by itself. An engine also took its first estimate of cluster time from any seed.
- **Fix:** later threads expect the cluster id of the first. The time comes only from the seed that supplies the map.
- **Cost:** `connect()` fails if the cluster of the first thread stops answering before the others have connected.
- **Test:** `SeedSelectorTest.allThreadsOfAClientExpectTheClusterOfTheFirst`, `ConnectionTest.takesTheClusterTimeOnlyFromTheSeedThatSuppliesTheMap`.
