# An old disk lost a handoff

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** writers read the older value for 0.1 s after a replica restarted from an old volume.
- **Cause:** the volume lacked a requirement that had replaced the dots in their tokens, and that no peer had received. The first heartbeat passed its position while its target was still undecided.
- **Fix:** the [batch counter](l2_image_and_wipe.md) exposes the old volume. A collected stream continues only after all members have passed the other streams.
- **Cost:** that of the counter.
- **Test:** `OldVolumeTest.refusesTargetOfLostRequirementWhoseFrontierNoRunningNodeKnows`.

## An image of the whole machine

- **Fix:** a restore without a reboot is [detected](w2_old_disk_merged_token.md#what-the-evidence-detects). After a reboot, a stream resumes only once every member has decided the other streams up to where their origins
  were when they answered (`RebootBarrier`). After a power loss all members would wait for each other's undecided writes, so each first commits its own in a gap that ends one position after them. No requirement takes that position.
- **Cost:** after a reboot, a node coordinates no write until all members of its shards have caught up that far. Not measured.
- **Tests:** `MachineImageTest.refusesTargetOfLostRequirementWhoseFrontierNoRunningNodeKnows`, `resumesAllStreamsAfterAPowerLossWithUndecidedWritesAtEveryMember`.
