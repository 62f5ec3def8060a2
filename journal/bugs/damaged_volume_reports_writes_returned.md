# A removed node with a damaged store reported its writes as returned

- **Found by:** an independent tester (a model), on node processes. No release had it.
- **Symptom:** It logged `lost_writes_returned`, and `accept-loss` then dropped a write that the other removed node had.
- **Cause:** The cursor continues past damage, and the runbook waited for only one node.
- **Fix:** A node that has found damage writes its intact rows and logs `lost_writes_not_returned`. The runbook starts every removed node.
- **Further cases:** That fix counted only the store's damage in the current process. It missed damage that an earlier process had found, a damaged log, and a node that ran without its volume.
  `DurableState` now derives a flag from the log: a replica had damaged ranges or had not recovered when the node was removed, or the store or the log was damaged afterwards.
  A checkpoint keeps the flag as a `StoreDamaged` record with no range, so no format has changed. A node with the flag and no rows gives the warning too.
- **Cost:** Damage in another shard also gives the warning, and so does an earlier wipe from which a replica had not recovered.
- **Tests:** `RetainedRowsTest`, and `ForcedRemovalTest` with a damaged returning node that restarts.
