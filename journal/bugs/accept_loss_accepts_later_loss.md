# `accept-loss` accepted a loss that the operator had not seen

- **Found by:** a model that read the code.
- **Symptom:** the command waited for a replica that was down. That replica started without its volume, and its loss was accepted too. `backup restore --lost-shards` ends with the same step.
- **Cause:** the command repeats its declaration for up to 60 s, because replicas notice a loss at different times, and each declaration covers everything up to the present.
- **Fix:** before each declaration it checks that no member has started, reconnected or been marked as dead, and that no further range is lost (`LossMembers`). Otherwise it exits with status 1 and names the change.
- **Cost:** the command must be run again if a replica starts meanwhile, even with its data.
- **Test:** `MissingVolumesTest.acceptsNoLossThatAppearsWhileTheCommandWaits`.
