# An excluded node that returns is no second copy while the arbiters are down (open)

- **Found by:** the simulator (`LONG_OUTAGE`, seed 700079 at 354e3515).
- **Symptom:** in a cluster of four sites, an excluded node returned while only one of its peers ran. They were in two failure groups, but their shard refused writes with `NOT_ENOUGH_REPLICAS`.
- **Cause:** a [readmission](../exclusions.md) needs two arbiters. That takes faults in more than two groups: ten of twelve nodes were paused.
- **Not attempted:** without that quorum, an image of the peer could confirm an exclusion that has ended, and lose a write.
- **Test:** `LongOutageTest.isExpectedToFailToReadmitAMemberWhileTheArbitersAreDown`.
