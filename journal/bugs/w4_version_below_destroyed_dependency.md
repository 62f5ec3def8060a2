# A returning volume overwrote a write made after `accept-loss`

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** two nodes wrote with clocks 1 h ahead, and lost their volumes and `started`. After `accept-loss` the key was written again, with a lower version. When the volumes returned, all replicas went back to the first value.
- **Cause:** cluster time was used twice, and `RemountRecovery` offered the volume's rows whatever their versions.
- **Fix:** if only the volumes are lost, the [batch counter](l2_image_and_wipe.md) keeps the time. If `started` is lost too, a returning volume whose own stream is above an acceptance that it
  has missed stops its node before any peer copies from it (`RemountRecovery.checkAcceptance`). Clearing the shard would need no operator, but would erase what may be the only copy of the data that was given up.
- **Cost:** that node needs an operator. Volumes that ran with correct clocks return as before.
- **Test:** `ShardLossTest.neverOverwritesAWriteSinceTheAcceptanceWithAVolumeWhoseClockWasAhead`.

## What remains

- The second write still has the lower version, and no design can prevent that. Let the lost hosts have been ahead by 1 h in one execution and by any larger amount in another. The survivors have the same
  state and inputs in both, and choose the same version. `accept-loss` removes the first write from every causal past, and the fix keeps it from returning. No read is wrong, so the fault model states it, and the test asserts the reads.
