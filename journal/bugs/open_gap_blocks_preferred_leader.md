# A preferred leader that could not win stopped a shard's transactions

- **Found by:** the simulator (`LONG_OUTAGE`, seed 40192 at 354e3515).
- **How it showed:** A member restarted, and failed again just as its peers closed its gap. The shard refused every transaction with "was not elected" while that one member was down.
- **Cause:** One survivor had closed the gap, and the preferred leader had not. A candidate must have the commits of a quorum (C2), which include those of a closed gap. It could close the gap only with the failed member, and the others kept forwarding to it.
- **Fix:** While a quorum needs all responsive members, `LeaderSelector` ranks a member last that has a gap which another of them has closed.
- **Cost:** The shard is led from another site until the failed member returns.
- **Test:** `ConsensusTest.prefersAnotherLeaderIfTheHomeCannotCloseAGap`.
