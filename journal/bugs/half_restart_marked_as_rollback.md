# The restart of a whole half of a partition marks an intact disk as rolled back (open)

- **Found by:** an independent tester (a model), on node processes. A regression: commit c407f588 passes.
- **Symptom:** all nodes of one half restart while the other half fences one of them. One of that node's peers fails before the heal.
  With intact disks and correct clocks, new sessions get `REPLICA_BEHIND` for an unchanged key with two running replicas, until the peer returns.
- **Cause:** the half restarts cluster time from its wall clocks, so the gap's time origin is above its start. `GapTable.Range.mayFollowReusedTime` then takes the other half's fence for reused time.
  The fix for [a single restart](restart_in_partition_marked_as_rollback.md) applies only if cluster time continues.
- **Not fixed:** without the mark, [reused time](edit_without_message_after_image.md) gives a stale read. An exact fix needs [a mark that can be withdrawn](intact_disk_marked_as_rolled_back.md), with a new log record and peer message. None was built.
- **Test:** `testing/known-bugs/run half_restart_marked_as_rollback`, expected to fail.
