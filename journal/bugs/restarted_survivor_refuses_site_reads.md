# A registrar that restarted while its site had no quorum refused reads without a token (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Two of three sites were down, and the survivor's process restarted. It answered new sessions, and gave `ISOLATED` to connections without a token until the outage ended.
- **Cause:** Every recovery waited for the frontier to pass its start, and for peers to verify the disk.
- **Tried (aeb0e87c):** If the machine's memory confirms the log, the registrar has forgotten only its leases, like one that was paused. It resumes its term once those have expired, no peer has exposed a rollback in 2 s,
  and every majority has an intact record. This needs feature level 3, and a replica, since only the reset of a replica deletes the records of an old log.
- **Undone:** A node that was confirmed as stopped, and started again while cut off, looks the same. In one run of an independent tester (a model), a site's only node was killed, replaced as dead and
  confirmed as stopped. Its process restarted in a partition without a reboot, resumed its term (`LeaseGrantorRecovery.canResumeTerm`), and read a value that its successor had overwritten.
  The node cannot distinguish the two executions, so it refuses in both.
- **Test:** `AvoidableRefusalTest.isExpectedToFailToServeTheSiteSessionAfterARestartWithoutAQuorum`.
