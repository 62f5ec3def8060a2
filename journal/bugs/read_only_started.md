# A `started` directory that had become read-only stopped the site's session (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A node restarted with a directory that it had written before, now read-only. Its site refused all Redis commands without a token. With an empty volume too, the node acknowledged no write.
- **Cause:** The copy of the site's past and the host record are both retried until the outdated file is gone.
- **Tried:** A fix for the restarted node was [undone](restarted_survivor_refuses_site_reads.md).
- **Not covered by it:** The rebuild. The outdated host record names the former volume as the primary, so that volume would be trusted if it returned, without the writes acknowledged since. No code was tried.
- **Test:** `testing/known-bugs/run read_only_started`, which is expected to fail.
