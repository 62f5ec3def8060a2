# Sites whose nodes had not started raised the group quorum

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** two sites were added to three with `--no-wait`, and one old site was killed before the new nodes started. All 72 writes failed with `ISOLATED`.
- **Cause:** the aggregator derived its quorum from all nodes of the map, and five groups require three.
- **Fix:** an added site raises the required count only once it has a replica (`GroupQuorum.createForCluster`). A node gets one only after it has reported. Every site still counts toward the quorum.
  The check of a rolling restart uses the same rule.
- **Cost:** none measured.
- **Test:** `GroupQuorumTest.requiresNoAddedSiteThatHasNoReplicaYet`.
