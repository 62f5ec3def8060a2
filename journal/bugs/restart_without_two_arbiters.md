# In a cluster of three sites, a restart beside two failed arbiters stopped writes

- **Found by:** an independent tester (a model), on node processes, before any release had [exclusions](../exclusions.md).
- **How it showed:** Of three sites with three nodes each, one site and two nodes of another were down. A node of the third restarted, and refused writes with `RECOVERING`, although two replicas in two groups ran.
- **Cause:** A start needs two arbiters. Their selection allowed for the outage of whole groups, but not for other faults within two groups.
- **Fix:** A cluster of under four independent groups has no arbiters.
- **Cost:** There a reboot [waits for a long-dead peer](reboot_beside_dead_node_stops_transactions.md) again.
- **Test:** `LongOutageTest.writesAfterARestartWithOneOtherNodeOutsideItsSite`.
