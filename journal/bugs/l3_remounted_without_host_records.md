# Two volumes returned without their host records

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** two nodes ran without their volumes and acknowledged a write. Both were remounted and lost `started`. The writer read the older value, and no loss was reported.
- **Cause:** a volume without a host record was rolled back only if a peer had lost its disk. A peer that had lost its host record too was taken for no evidence, so that all volumes could move to new hosts.
- **Fix:** such a move and this loss leave the same disks, so both are refused. A volume that has a disk id and finds no host record is rolled back (`DiskTracker`), which also covers a snapshot on a new host.
  The special case in `RemountRecovery` is gone. A host that cannot keep a record gives its disk no id, and a disk without an id gets one only after the host record has it, so neither looks like a move.
- **Cost:** a volume that moves without `started` is compared with its peers. Two of one shard at once need `accept-loss`, which keeps all their writes.
- **Tests:** `ShardLossTest.refusesAWriteOfTwoTemporaryDisksIfTheOriginHasLostItsSuperblock`, `keepsAllWritesIfAllVolumesMoveWithoutTheirHostRecords`, `isExpectedToFailToRecoverWithoutAnOperatorIfAllVolumesMoveToNewHosts` for that cost, `OldVolumeTest.detectsNoRollbackOfADiskThatHasRunWithoutASuperblock`.
