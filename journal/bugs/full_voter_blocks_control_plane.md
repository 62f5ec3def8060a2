# A voter whose volume was full during an election blocked the control plane

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Every `topology` command failed with "no leader", also after space was freed, until that voter restarted. Once, its `raft-meta` was left empty.
- **Cause:** Ratis keeps a failure of its log for good, but the member lives on. It won the election, never became ready, and its heartbeats prevented another.
  Ratis also installs its metadata file after a failed write.
- **Fix:** A member stops on a failed log or an empty metadata file, and starts only on a volume that takes 2 MiB. The empty file is
  [restored](full_voters_restart_loses_control_plane.md).
- **Rejected:** Stopping every voter whose volume is nearly full. A leader with a preallocated segment can still commit the change that relieves the disk.
- **Cost:** A write of 2 MiB at each start of a voter.
- **Test:** `RaftVolumeTest`. Its first version obstructed the segment with a directory, which Ratis survives, and so passed without the fix.
