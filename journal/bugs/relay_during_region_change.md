# While a keyspace moved out of a region, its values were relayed through a region that it never allowed

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** `orders` went from Europe and North America to Europe alone. A link of the departing replica failed, and a node in Asia relayed all 10 MiB of writes.
- **Cause:** `RelayCandidates` applied only keyspaces that allow the regions of both ends. The first map of the change has the new regions, so the keyspace
  no longer counted for a member that still exchanged its writes.
- **Fix:** A keyspace also counts if both ends are members of one of its shards. The regions of the ends are always allowed.
- **Cost:** Fewer relays during such a change.
- **Test:** `RelayCandidatesTest.restrictsTheRelaysOfAMemberWhoseRegionTheKeyspaceIsLeaving`.
