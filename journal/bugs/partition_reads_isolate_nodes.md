# Concurrent reads of one partition of 5,000 items isolated all nodes

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** with 300 calls of `getPartition` in flight at each of three sites, all nodes left the frontier, and 0 to 53 of 3,000 puts of other keys succeeded.
- **Cause:** a scan's work on the event loop runs in a storage callback, with up to 8 scans in each, and Netty checks its budget only after every 64 tasks.
  One iteration could take a second, with no heartbeat.
- **Fix:** the loop checks the budget after each task. A batch of reads counts 200 bytes for each row toward its 1 MiB, so it has about 5,000 small rows, and the
  callback of a log batch waits behind few scans.
- **Cost:** not measured. In the tester's script, 3,000 of 3,000 puts then succeeded, the slowest in 883 ms, and no node left the frontier (one run).
- **Test:** `NodeLoopTest.runsTheStageBetweenSlowTasks`. The size of a batch has no test.
