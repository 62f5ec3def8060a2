# An old disk lost a handoff

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** writers read the older value for 0.1 s after a replica restarted from an old volume.
- **Cause:** the volume lacked a requirement that had replaced the dots in their tokens, and that no peer had received. The first heartbeat passed its position while its target was still undecided.
- **Fix:** the [batch counter](l2_image_and_wipe.md) exposes the old volume. A collected stream continues only after all members have passed the other streams.
- **Cost:** that of the counter.
- **Test:** `OldVolumeTest.refusesTargetOfLostRequirementWhoseFrontierNoRunningNodeKnows`.

## An image of the whole machine

A restore without a reboot is [detected](w2_old_disk_merged_token.md#what-the-evidence-detects) (`MachineImageTest.refusesTargetOfLostRequirementWhoseFrontierNoRunningNodeKnows`).

Waiting for every member after a reboot [stopped all writes](reboot_beside_failed_node_stops_writes.md) and was undone. The present wait involves no member that has failed, and has an alternative:

- **Fix:** if all members answer a start, the stream resumes once all have decided what any of them had received of the other streams (`MarkerBarrier`). That includes the target of any lost requirement.
  After 1 s, or at once if the stream has undecided writes, it resumes with a gap with unverified limits instead, as it does beside a silent member. A replica closes such a gap only when it is past the barrier.
  While the peers renew a fence of the stream, no limit would be unverified, so the node goes on waiting; it is not capped then.
- **Cost:** a restarted node coordinates writes about two round trips later, or up to 1 s beside a lagging member, or after its catch-up if it was fenced; not measured. No format changes.
- **Test:** the same, with a reboot, and with and without a fence.
- **Not covered:** some [snapshots of memory](memory_snapshot_reads_stale.md). [Three further cases](lost_requirement_reads_stale.md) are fixed.
