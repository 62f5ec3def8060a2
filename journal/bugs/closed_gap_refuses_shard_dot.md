# A closed gap refused sessions while another shard's gap was open

- **Found by:** the simulator at fcbce80d (`VOLUME_FAULTS`, seeds 94000282 and 94001241; `HIDDEN_ROLLBACK`, seeds 94000208 and 94000611). It was not run on node processes.
- **Symptom:** cluster time restarts after a reboot, and a node stays down. Some sessions get `REPLICA_BEHIND` in a shard whose replicas all run and have no gap, until that node returns.
  Seed 94001241 has no old or lost disk.
- **Cause:** `UnverifiedLimits.mayAwaitOffer` refuses a shard dot at or above the end of a gap in which time has restarted, because it may stand for [writes of a lost period](l1_reused_cluster_time.md).
  That lasts while the gap is in the table, where the origin's open gap in another shard keeps it.
- **Sources of the shard dot:** in 94000282 it replaces the dot of an ordinary write, with `overflow_context_dots` lowered to 4. In the others, the restarted nodes issued stamps under several time origins
  before the highest had spread. `addOperandDots` takes such a stamp for one of a lost period, and adds a shard dot for each gap. The session's writes pass those on to their readers.
- **Fix:** At feature level 6 the origin closes a range by itself once it is 3 s old, all members of its shard have closed the gap, and none has writes to offer. The table keeps it as a *closed range*
  until `closedThrough` passes it, so that unions commute and the gap stays known.
- **Cost:** A new last byte of a range. Ranges that close within 3 s change the table once, as before.
- **Test:** `ClosedGapRefusalTest`. It merges the dot of a write; the seeds with the superseded time origin were not run again, since the timing has changed.
