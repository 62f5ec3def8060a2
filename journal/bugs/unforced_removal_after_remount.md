# Unforced removal after remount (open)

- **Found by:** an independent tester (a model), on node processes.
- **Trigger:** two replicas ran without their volumes, and the third dies and is replaced after their remount.
- **Symptom:** no `--force` is needed, and the shard answers `DATA_LOST`.
- **Cause:** `LossRisk.isRecovering` ignores `Remount.lackedOriginIds`.
- **Status:** No fix is finished. Proposal: Report those ids, and count a member that lacks a dead node's stream as a lost copy.
- **Test:** `testing/known-bugs/run unforced_removal_after_remount`, which is expected to fail.
