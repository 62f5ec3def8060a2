# An old disk lost a handoff

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** writers read the older value for 0.1 s after a replica restarted from an old volume.
- **Cause:** the volume lacked a requirement that had replaced the dots in their tokens, and that no peer had received. The first heartbeat passed its position while its target was still undecided.
- **Fix:** the [batch counter](l2_image_and_wipe.md) exposes the old volume. A collected stream continues only after all members have passed the other streams.
- **Cost:** that of the counter.
- **Test:** `OldVolumeTest.refusesTargetOfLostRequirementWhoseFrontierNoRunningNodeKnows`.

## An image of the whole machine

A restore without a reboot is [detected](w2_old_disk_merged_token.md#what-the-evidence-detects) (`MachineImageTest.refusesTargetOfLostRequirementWhoseFrontierNoRunningNodeKnows`).

With a reboot it is open. A stream that resumed only once every member had decided the other streams, up to where their origins were when they answered, closed it. A member with a full disk never gets there, so
that [stopped all writes](reboot_beside_failed_node_stops_writes.md) and was undone. Not tried: each follower, instead of the origin, could wait before it passes the restart in that stream.
