# A registrar that restarts on a full disk does not recover the site's session (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** The only node of a site had a full disk, and [served reads without a token](full_disk_refuses_reads.md). After a restart of its process they got `ISOLATED`.
  That showed in both runs with the emulated fault, and in 2 of 4 on an ext4 volume that another program kept refilling.
- **Cause (from reading):** `RegistrarRecovery.advanceRecovery` waits for the logged frontier, and `PastRecords.isIntact` for a verification that follows a commit. Neither advances while the log is stalled.
- **Status:** No fix was tried. Both could use what the node has heard instead of what it has logged.
- **Test:** `testing/known-bugs/run full_disk_restart_stops_site_session`, which is expected to fail.
