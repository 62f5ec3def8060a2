# A restore of one keyspace that spans the upgrade refuses fields in all (open)

- **Found by:** an independent tester (a model).
- **Trigger:** `backup restore --keyspace` from a repository begins at feature level 5, and `topology upgrade` runs before it has ended.
- **Cause:** A hold of level 5 names no keyspace, so the [refusal of fields](import_expires_hash_after_hdel.md#repository-restores) applies to all. A node cannot tell it from the hold of a full restore.
- **Remedy:** Finish or cancel the restore before the upgrade.
- **Test:** `RestoredHashTest.isExpectedToFailToAcceptFieldsBesideKeyspaceRestoreFromLevel5`.
