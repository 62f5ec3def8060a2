# The seal of a leaving member hid a loss

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a write was held only by its origin and by a member that then became `LEAVING`. Both died, the origin was wiped, and the other was removed by force. Writers read "not found", not `DATA_LOST`.
- **Cause:** `LostCopies` takes the sealed stream of a dead member as proof that the others hold its writes. A leaving member sealed its stream at once. Only a wiped node that had seen the role `LEAVING` in its current process knew the difference.
- **Fix:** the proof now holds for every seal. A leaving member seals only after all its peers have the map, and the active ones are complete up to what it had received by then (`SealBarrier`). The list in memory is gone.
- **Cost:** the seal comes about two status exchanges later, and waits for a member that is down, as the drop already did. No format or protocol changes. Not measured.
- **Test:** `ShardLossTest.recordsALossIfALeavingMemberDiesBeforeItsWritesHaveAnotherCopy`.
