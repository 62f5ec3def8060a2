# A `started` directory that had become read-only stopped the site's session (open for a rebuild)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A node restarted with a directory that it had written before, now read-only. Its site refused all Redis commands without a token. With an empty volume too, the node acknowledged no write.
- **Cause:** The copy of the site's past and the host record are both retried until the outdated file is gone.
- **Fix:** At feature level 3 the batch counter exposes an old log, or else the start counts as a reboot. A round of a node with a replica therefore needs only the log once the copy has stalled for 0.5 s.
- **What remains:** The rebuild. The outdated host record names the former volume as the primary, so that volume would be trusted if it returned, without the writes acknowledged since. No code was tried.
- **Cost:** None known.
- **Tests:** `SiteRestartTest.sharesResultsWhileItsMirrorCanNeitherBeWrittenNorDeleted`. `testing/known-bugs/run read_only_started` is expected to fail.
