# Two full disks stopped the change that would have freed them

**Found by** an independent tester (a model), on node processes.

**How it showed.** With two of a shard's three disks full, `grow` and `replace-node` left all old members `LEAVING`, each waiting for
another "to write a checkpoint".

**Cause.** Members were dropped one at a time, and each drop needed a checkpoint from every other serving member, leaving or not. A full node
settles nothing, and only its own drop would have freed space.

**Fix.** When the members that stay hold everything, all departing ones are dropped in one map. A full member that stays in the shard must
still write its checkpoint, so it needs space from another shard or from the operator.

**Cost.** None.

**Test.** `ChangeStepperTest.dropsLeavingMembersTogetherAlthoughTheyCannotWriteACheckpoint`.
