# An old volume brings back deletes that an unverified volume has purged

- **Found by:** an independent tester (a model), on node processes. A remainder of [restore_undoes_purged_delete](restore_undoes_purged_delete.md).
- **Symptom:** one replica was wiped, one started from a copy from before the deletes, and the current volume lacked `started`. After `restore --lost-shards`, 100 of 100 deleted keys existed again.
- **Cause, by reading:** at the acceptance, `ShardRepair` merges what each peer still has of a lost range. `IntactRanges` filters only the backup's items.
- **Fix:** [one merge](../shard-merge.md). One source's intact ranges now count against the rows of all others.
- **Test:** `LostShardRestoreTest.keepsAPurgedDeleteAgainstAnOldCopyOfAVolume`, `ShardMergeTest`.
