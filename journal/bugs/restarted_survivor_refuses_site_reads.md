# A registrar that restarted while its site had no quorum refused reads without a token

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Two of three sites were down, and the survivor's process restarted. It answered new sessions, and gave `ISOLATED` to connections without a token until the outage ended.
- **Cause:** Every recovery waited for the frontier to pass its start, and for peers to verify the disk.
- **Fix:** If the machine's memory confirms the log, the registrar has forgotten only its leases, like one that was paused. It resumes its term once those have expired, no peer has exposed a rollback in 2 s,
  and every majority has an intact record. This needs feature level 3, and a replica, since only the reset of a replica deletes the records of an old log.
- **Cost:** A node that was confirmed as stopped, and is started again without a reboot where it reaches no other node, serves its former site's old reads. It looks the same, and the guarantees already assume that it does not run.
- **Tests:** `SiteRestartTest.resumesWithThePastWhileAllOtherNodesAreDown` and `refusesWhileAllOtherNodesAreDownIfItsLogMayBeOld`.
