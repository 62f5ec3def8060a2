# The control plane could not recover a target while a site drained

**Found by** `ChangePlannerTest`, which failed for 13 of 12,000 random seeds. An independent tester (a model) collected five of them.

There were two causes.

1. **The planner** (2507480778170006671, -1945375698835851353). A change drained a site and put it into groups that leave no replica set
   around it. If the target was then lost, `recoverTarget` made that site active again, and threw. A leader calls it after `reset-control`, so
   the new group could never become ready. The recovery now drains each site around which a keyspace cannot be placed. The lost target was
   placeable under the same groups, so it was draining all of those, and the sites that it kept remain.
2. **The test** (the other three). It required that the mean writable share over all keyspaces never falls. That mean falls when a keyspace is
   created beside a shard that a new group has made unwritable, although no key changes. It now requires each writable shard to stay writable.

**Cost.** None.

**Tests.** `ChangePlannerTest.recoversATargetThatDrainsASiteWithNoReplicaSetUnderTheNewGroups`, and the five seeds in
`reachesAValidPlacementInRareSequencesOfChanges`. 20,000 further random seeds passed.
