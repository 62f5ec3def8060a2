# Backups failed while a shard's only running replica had rebooted

- **Found by:** an independent tester (a model).
- **How it showed:** `backup create` exited with "node 1 has restarted with writes that are still undecided", and no shard was backed up.
- **Cause:** The cut waited for a decision that only a second replica can make.
- **Fix:** Once those replicas have been down for 15 s, the cut includes the undecided writes, each of which is acknowledged or indeterminate. A disk that proves to be an old copy can still
  discard them, and they would then hide later transactions in every increment. The cursor therefore records them, and the shard is scanned again once they are decided.
- **Cost:** One more scan of that shard. It needs feature level 6.
- **Test:** `BackupAfterRebootTest.exportsTheUndecidedWritesOfASoleSurvivorAndScansAgainOnceTheyAreDecided`.
