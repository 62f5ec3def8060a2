# A closed gap refuses sessions while another shard's gap is open (open)

- **Found by:** the simulator at fcbce80d (`VOLUME_FAULTS`, seeds 94000282 and 94001241; `HIDDEN_ROLLBACK`, seeds 94000208 and 94000611). It was not run on node processes.
- **Symptom:** cluster time restarts after a reboot, and a node stays down. Some sessions get `REPLICA_BEHIND` in a shard whose replicas all run and have no gap, until that node returns.
  Seed 94001241 has no old or lost disk.
- **Cause:** `UnverifiedLimits.mayAwaitOffer` refuses a shard dot at or above the end of a gap in which time has restarted, because it may stand for [writes of a lost period](l1_reused_cluster_time.md).
  That lasts while the gap is in the table, where the origin's open gap in another shard keeps it.
- **Sources of the shard dot:** in 94000282 it replaces the dot of an ordinary write, with `overflow_context_dots` lowered to 4. In the others, the restarted nodes issued stamps under several time origins
  before the highest had spread. `addOperandDots` takes such a stamp for one of a lost period, and adds a shard dot for each gap. The session's writes pass those on to their readers.
- **Test:** `ClosedGapRefusalTest`, expected to fail. It merges the dot of a write; only the seeds show the superseded time origin.

No fix was tried. The replica would need proof that no member has writes to offer, and it has that [only after an offer](fork_of_other_shard_blocks_offer.md).
