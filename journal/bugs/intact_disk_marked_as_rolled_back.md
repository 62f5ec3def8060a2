# An intact disk is taken for an old copy after a staggered outage (open)

- **Found by:** an independent tester (a model), on node processes. Commit c407f588 has it too.
- **Symptom:** Three sites fail, and 8 s later all others. The three restart first, and then all others but one. New sessions get `REPLICA_BEHIND` for an unchanged key
  with two running replicas, until the last node returns.
- **Cause:** The peers had fenced the first node, so their frontiers passed its disk. It restarts with no peer, knows no fence, and opens a gap whose `maxLimit` is the
  position of its disk (`StreamResumer.computeMaxLimit`). `GapTable.markRollbacks` takes the returning nodes' limits inside that gap as proof of an old disk.
- **Test:** `testing/known-bugs/run intact_disk_marked_as_rolled_back`, expected to fail.

## Fixes considered, none built

- Open no gap in a shard without an answering peer. The node has one limit for all its shards, so its writes in the others would stay hidden for the outage.
- Mark no rollback for a limit below a known fence. Only the shard's members know the fence, and any node can mark the gap.
- Let a returning member raise `maxLimit` to its promise, and record the limit that caused the mark instead of a flag, so that the mark can be withdrawn. This is exact,
  and needs a new log record and peer message.
- Withdraw the flag when `maxLimit` rises, and let its node mark again. A true mark is then missing while that node is down, although others have copied its rows.
- Require a new time origin, as [for a limit past the gap](restart_in_partition_marked_as_rollback.md). This outage has one, and an image leaves a limit inside the gap without one.
