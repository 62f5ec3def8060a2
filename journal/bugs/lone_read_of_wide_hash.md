# A lone HLEN of 300,000 fields under a key of 1 KiB failed

- **Found by:** an independent tester (a model), on node processes of the default size for 1 GiB.
- **How it showed:** `HLEN` and `HGETALL` got `TIMEOUT` or `OVERLOADED`, although the hash had 39 MiB of the permitted 64.
- **Cause:** The Redis port kept the whole key with each field, and counted it toward its memory and the limit of a range: 330 MiB here. And a replica reads the whole
  range before it sends the first page, which had only the 5 s of any page. The abandoned reads then kept the memory from the next command.
- **Fix:** A command keeps of each page only what its reply needs. The first page may take 25 s more while a replica that is reading it answers pings.
- **Cost:** If the disks of all responsive replicas stall, these commands fail after 30 s instead of 5 s. A hash whose rows and tombstones take longer than that to read still gets `TIMEOUT`; `HSCAN` reads it.
- **Test:** `WideHashTest`, `DeadlineTest.awaitsASlowSnapshotOfResponsiveReplicasAndKeepsOnlyTheConvertedPages`.
