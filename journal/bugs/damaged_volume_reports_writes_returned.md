# A removed node with a damaged store reported its writes as returned

- **Found by:** an independent tester (a model), on node processes. No release had it.
- **Symptom:** It logged `lost_writes_returned`, and `accept-loss` then dropped a write that the other removed node had.
- **Cause:** The cursor continues past damage, and the runbook waited for only one node.
- **Fix:** A node that has found damage writes its intact rows and logs `lost_writes_not_returned`. The runbook starts every removed node.
- **Open:** Damage that an earlier process found, a damaged log, and a missing volume that has other rows are not reported.
- **Cost:** Damage in another shard also gives the warning.
- **Test:** `ForcedRemovalTest`, with a damaged returning node.
