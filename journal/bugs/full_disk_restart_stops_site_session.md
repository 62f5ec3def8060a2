# A registrar that restarted on a full disk did not recover the site's session

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** The only node of a site had a full disk, and [served reads without a token](full_disk_refuses_reads.md). After a restart of its process they got `ISOLATED`.
- **Cause:** `LeaseGrantorRecovery` waited for the logged frontier, and `PastRecords.isIntact` for a verification that follows a commit. Neither advances while the log is stalled.
- **Fix:** During a stall the recovery uses the frontier and the gaps that the node has heard of. The record counts as verified if the site is connected, and no peer's status has exposed a rollback in 2 s.
- **Cost:** None known.
- **Test:** `SiteSessionTest.servesAfterARestartOnAStalledLog`.
