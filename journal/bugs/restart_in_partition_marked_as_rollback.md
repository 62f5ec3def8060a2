# A restart inside a partition is taken for an old disk (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** With intact disks and correct clocks, new sessions get `REPLICA_BEHIND` for unchanged keys with two running replicas, until the third returns.
- **Cause:** Since a9dfb5d5, `GapTable.markRollbacks` takes a limit past an unknown gap as proof of reused time. A fence passes such a gap too. That commit stays, because it prevents a [stale read](edit_without_message_after_image.md).
- **To try:** Apply that clause only after cluster time has restarted. [A related false mark](intact_disk_marked_as_rolled_back.md) has a more general design.
- **Test:** `testing/known-bugs/run restart_in_partition_marked_as_rollback`, expected to fail.
