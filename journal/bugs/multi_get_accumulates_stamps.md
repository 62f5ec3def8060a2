# A session that sent only multi-gets was refused intact shards

- **Found by:** an independent tester (a model).
- **Symptom:** After 17 restarts beside one dead node, its reads got `REPLICA_BEHIND`.
- **Cause:** The union of a round began with the context of the request, which restored the stamps that the nodes had checked.
- **Fix:** The union consists of the replies alone.
- **Cost:** None.
- **Test:** `SnapshotTest.dropsTheStampsThatTheNodesHaveChecked`.
