# An old volume brings back deletes that an unverified volume has purged

- **Found by:** an independent tester (a model), on node processes. A remainder of [restore_undoes_purged_delete](restore_undoes_purged_delete.md).
- **Symptom:** one replica was wiped, one started from a copy from before the deletes, and the current volume lacked `started`. After `restore --lost-shards`, 100 of 100 deleted keys existed again.
- **Cause, by reading:** at the acceptance, `ShardRepair` merges what each peer still has of a lost range. `IntactRanges` filters only the backup's items.
- **Status:** open; nothing was built. The merge could drop a row that a peer's intact ranges cover and that peer lacks, which needs a new peer message.
- **Test:** `testing/known-bugs/run old_volume_undoes_purged_delete`.
