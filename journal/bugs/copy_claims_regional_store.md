# A copy of a repository of release 0.4.0 claimed the original's regional store

- **Found by:** an independent tester (a model).
- **How it showed:** A backup to the copy made it the store's owner, and its prune then deleted files of the original's backups.
- **Cause:** The first fix of [prune_of_copy_damages_original](prune_of_copy_damages_original.md) gave the first caller the store with all its objects. That release recorded nothing that tells a copy from the original.
- **Fix:** The owner records the highest backup number that the store had. A prune keeps the objects up to it, and reports them, unless the operator gives `--assume-no-copies`.
- **Cost:** After the upgrade or a move, the original needs that option too. If a copy claims the store first, the original's next backup is refused until `owner.json.gz` is deleted.
- **Test:** `RepositoryTest.keepsTheObjectsThatARegionalStoreHadBeforeItsOwner`.
