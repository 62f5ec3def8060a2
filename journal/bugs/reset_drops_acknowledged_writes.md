# A replacement after `reset-control` lost acknowledged writes silently

**Found by** an independent tester (a model), on node processes.

**How it showed.** A map activated a joining member, which acknowledged 20 writes together with their origin. A reset then continued from the
previous map. Both nodes stopped on their return, `replace-node` needed no `--force`, and the writer read the older values.

**Cause.** Everything took a `JOINING` member for one that has acknowledged nothing. An abandoned map can have made it a second copy.

**Fix.** A member that was joining at a reset counts as a copy. If it dies, `LossRisk` counts it, and it becomes `DEAD` with a stream instead
of being dropped at once, so the survivors record the loss. A node with an abandoned map no longer stops once it has been removed as dead, and
[returns its rows](force_removed_volume_is_erased.md). In the same execution the replacement is now refused. With `--force` the keys get
`DATA_LOST`, and after the old nodes have started and the loss is accepted, the writer reads all 20 writes.

No other single step of a shard creates a copy. Two or more steps need the reports of all live members under an abandoned map, so at least two
members stop, which already needed `--force`.

**Cost.** Removing such a member together with another one needs `--force` and `accept-loss`, even if no map had activated it.

**Test.** `ChangeStepperTest.countsTheCopyOfAJoiningMemberThatAnAbandonedMapMayHaveActivated`.
