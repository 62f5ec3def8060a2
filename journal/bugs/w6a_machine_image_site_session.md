# The site's session reads stale data after an image of the whole machine

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** the only node of a site restarted from an image of its volume and `started`, while the only node that had heard from it since was down. A connection without a token read the older value.
- **Cause:** `PastRecords.isIntact` trusts two copies that agree, and the image has both. The [batch counter](l2_image_and_wipe.md) is in the image too.
- **Status:** open. No code was tried.

The running nodes have the same state and inputs as after a power loss at the time of the image, with the same node down. In that execution the session continues today. The connection brings no token, so nothing else can tell them apart.

Adding the shard dots of the node's own gaps to the recovered past would pass the known script, but is not exact: the lost past can name a write of any origin, in any shard whose holders are down.

**Recommended:** store the kernel's boot id with the batch counter. A record from the current boot is intact as today, which covers crashes and restarts of the process. After a reboot a record counts only together with a reply from a registrar
that has not rebooted, and otherwise the session recovers from the frontier, which waits for the capped nodes. A site of one node then refuses these connections after a reboot until the outage ends. This does not cover a copy of the files
without a reboot, as in the script, for which the counter must also have its file's inode number and birth time, nor a snapshot of a machine's memory.
