# A removal after a remount lost writes without `--force`

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** two replicas ran without their volumes, and the third died before their remount. `replace-node` accepted its removal, and the shard answered `DATA_LOST`.
- **Cause:** a remounted replica reported itself as whole, although it had acknowledged writes on another volume.
- **Fix:** reports carry `Remount.lackedOriginIds`, in entries that earlier releases ignore. `LossRisk` counts a member that lacks writes of a lost one as a lost copy, as the replicas do (`LostCopies`).
- **Cost:** such a removal needs `--force` even if no write was made meanwhile.
- **Tests:** `ChangeStepperTest.countsARemountedMemberAsALostCopyOnlyIfItLacksWritesOfTheDeadOne`, `ControlCodecTest`.
