# A transaction that deleted a partition also deleted an acknowledged put that it had not seen

- **Found by:** an independent tester (a model).
- **How it showed:** a session with an indeterminate put read and deleted a partition in one transaction. 18 of 20 concurrent puts of new fields were neither returned nor stored.
- **Cause:** the [guards](../guards.md) raised the partition tombstone above the session's failed write, but compared a plain write only with the keys that the decision named.
- **Fix:** a field or header that the decision does not name, or whose base is itself raised, conflicts if it lies between the tombstone's base and its raised version.
- **Cost:** one more digest for each write of a field in a guarded partition.
- **Test:** `GuardTest.refusesAPutOfANewFieldBelowARaisedPartitionTombstone` and `refusesAPutBelowAFieldThatFollowsARaisedTombstoneInItsCycle`. A second tester found the latter case in the simulator.
