# An old disk lost a handoff

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** writers read the older value for 0.1 s after a replica restarted from an old volume.
- **Cause:** the volume lacked a requirement that had replaced the dots in their tokens, and that no peer had received. The first heartbeat passed its position while its target was still undecided.
- **Fix:** the [batch counter](l2_image_and_wipe.md) exposes the old volume. A collected stream continues only after all members have passed the other streams.
- **Cost:** that of the counter.
- **Test:** `OldVolumeTest.refusesTargetOfLostRequirementWhoseFrontierNoRunningNodeKnows`.

## An image of the whole machine

Open. Waiting for the other streams after every restart closes it, but a node that cannot catch up then keeps its stream closed. A trial failed `RestartAvailabilityTest.frontierStaysWithinOwnStreamOfPassedReplica` and
`CompoundFaultTest.showsHandedOffWriteAtOriginThatCatchesUpFromPeersThatHaveClosedItsGap` for that reason. Recommended: wait only under the [condition of the closed stream](w2_old_disk_merged_token.md#an-image-of-the-whole-machine).
