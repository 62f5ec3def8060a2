# After the loss of all volumes the cluster returned to its first map

- **Found by:** an independent tester (a model).
- **How it showed:** After `set-group`, the loss of all data volumes and `accept-loss --all`, 4 of 8 writes were acknowledged with both copies in one group. Old tokens got a lasting `REPLICA_BEHIND`.
- **Cause:** The current map was only on the data volumes, and `cluster_map_file` is never updated.
- **Fix:** From feature level 6 each node writes its newest map to its state directory, and installs it at a start as it would a peer's. One surviving state directory suffices.
- **Cost:** One synchronous write for each map, off the event loop. A map that no node had saved yet is still lost, and so is all below level 6.
- **Test:** `MapRulesTest.keepsTheNewestMapThroughTheLossOfAllVolumes`.
