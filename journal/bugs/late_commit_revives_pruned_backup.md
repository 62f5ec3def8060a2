# A delayed commit reported a backup whose objects were pruned

- **Found by:** an independent tester (a model).
- **How it showed:** The put of a summary took 20 s, in which two other backups and a prune ran. The command printed "Saved", and later prunes failed on the missing contents.
- **Cause:** The command listed the backups only before its put.
- **Fix:** It lists them again afterwards. If there is a later one, it deletes its summary and fails.
- **Cost:** One more listing. If the command is killed between the put and the listing, the summary stays until a prune no longer keeps it.
- **Test:** `RepositoryTest.withdrawsASummaryWhosePutHasFollowedALaterBackup`.
