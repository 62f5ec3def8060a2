# A topology change while a registrar's log was stalled stopped reads without a token (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** The only node of a site had a full disk. After a new keyspace it refused such reads, if it had had none since an earlier restart. After `add-node`, the new node refused them.
- **Cause:** A map takes effect only once it is logged. The recovery, which began at the first command, waited for the newest map. The new term waits for a reply from the stalled node.
- **Tried:** A fix for the restarted node was [undone](restarted_survivor_refuses_site_reads.md).
- **Not covered by it:** The new node. The stalled one goes on granting leases, so the wait is needed. Keeping the old term would not help, because that node cannot answer one that its map lacks. No code was tried.
- **Test:** `testing/known-bugs/run full_disk_map_change_stops_site_session`, which is expected to fail.
