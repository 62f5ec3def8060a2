# A dependency on a write after a reboot failed all backups

- **Found by:** `benchmarks/large-cluster/run` on 96 nodes, and then the simulator's `ROUTINE_FAILURES` with a hundred times its load.
- **How it showed:** Between the heals, `backup create` exited with "stored values may depend on writes of node 60 that the reachable replicas of shard 37 lack". That node had rebooted and was running, and a third replica was down.
- **Cause:** An export lists a dependency as a dot if its frontier does not cover it, as for a laggard or a node that has just returned. The backup keeps such dots until no gap is open.
  `ShardCoverage` accepted a dot above the start of an open gap only while its write was unsettled, even if it lay above the gap's end. Once that write had settled, every cut failed until the third replica returned.
- **Fix:** A stream's coverage has the end of its last gap. A dot above it is checked against the origin's limit bound, as it would have been if the export had run a moment later. Shard dots are checked as before.
- **Cost:** One optional field in the result of an export. A node of 0.4.0 omits it, and keeps the bug for its exports.
- **Test:** `BackupAfterRebootTest.coversASettledWriteAboveAnOpenGap`.
