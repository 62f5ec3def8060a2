# Voters that restarted with full volumes lost the control plane

- **Found by:** an independent tester (a model), on node processes, in the check of [the first fix](full_voter_blocks_control_plane.md).
- **Symptom:** Two of three voters were full during an election, and were stopped to get space. Neither could vote again, and only `reset-control` was left.
- **Cause:** Ratis had left their `raft-meta` empty, and the first fix kept the term only in memory.
- **Fix:** A voter that stops with an empty metadata file keeps its term in the name of an empty file, which needs no block. The next start writes that term,
  with a vote for the node itself, so it never votes twice.
- **Cost:** None.
- **What remains:** A crash in the 200 ms before the voter notices the empty file. It then counts as damaged.
- **Test:** `RaftVolumeTest.restoresTheEmptyMetadataFilesOfAllVotersAfterARestart`.
