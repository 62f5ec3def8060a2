# With one node dead, a peer's reboot failed all backups

- **Found by:** an independent tester (a model).
- **How it showed:** `backup create` exited with "stored values may depend on writes of node 1", although each shard had two running replicas.
- **Cause:** `CutSnapshot` ended a stream's coverage at any open gap of its origin, also one in another shard. A settled write then counted as missing.
- **Fix:** Only the gaps of the shard and of its ancestors count.
- **Cost:** None.
- **Test:** `BackupAfterRebootTest.coversASettledWriteInsideTheGapOfAnotherShard`.
