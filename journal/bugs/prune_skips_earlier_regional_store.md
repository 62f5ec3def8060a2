# A prune left restricted rows in a region's earlier store

- **Found by:** an independent tester (a model).
- **How it showed:** After a change of `--regional-store`, a prune deleted the only backup that named the earlier URL, and none of its files there.
- **Cause:** It visited one URL for each region.
- **Fix:** It visits every URL that a kept or a deleted backup records, and names those that it cannot prune.
- **Cost:** A prune also reads the contents of the backups that it deletes. If it is interrupted after it has deleted their summaries, the earlier store is forgotten.
- **Test:** `RepositoryTest.prunesTheEarlierStoreOfARegion`.
