# An earlier copy of rows marked an intact disk as rolled back

- **Found by:** an independent tester (a model), on node processes. A regression of de0f2c8c.
- **Symptom:** the refusal after a [restart inside a partition](restart_in_partition_marked_as_rollback.md), if any node had copied rows while the fenced node was down.
- **Cause:** `GapExchange` keeps the frontier of [copied rows](unmarked_copy_reads_stale.md) for the life of the process. A fence had raised its limit to a position inside the later gap, and the node's own frontier had since passed the gap's end.
- **Fix:** a new gap is checked against the node's limit, and against the higher of that and the rows' limit, which is the node's limit once the rows are logged.
- **Safety:** the result changes only if the rows' limit is inside the gap and the node's is past its end. If the node knew the gap, it has checked the rows already.
  If not, its own limit marks the gap unless cluster time has not restarted, as at a node that reached both limits without a copy. The check against the sender's gaps, which `UnmarkedCopyTest` needs, is unchanged.
- **Cost:** none.
- **Test:** `GapExchangeTest.marksARollbackAsIfCopiedRowsWereLogged`.
