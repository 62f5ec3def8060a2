# An image lost a requirement, and a writer read the older value

- **Found by** reading, by a reviewer (a model). All three cases gave a stale read once they were scripted.
- **How it showed:** a node reboots from an image that lacks a requirement, which has replaced a dot in a token and has reached no peer. A replica that lags in the target's stream then answers that token.
- **Cause:** three paths of `StreamResumer` passed the requirement's position with neither the [barrier](w3_old_disk_lost_requirement.md) nor a gap that guards it.

| case | before | now |
| --- | --- | --- |
| the node is leaving the shard | It could open no gap, and resumed after 1 s | It opens one once all members have answered, since none then has its seal |
| a known frontier is above the disk, or the stream has 256 gaps | It resumed after 1 s, although an unknown frontier can be higher | It waits for the barrier. It opens a gap instead if it has undecided writes, or a member is collecting |
| the fence ends within 1 s above the disk | Its limits counted as fenced, but reads took the gap for one without a fence | They are unverified |

- **Wrong guesses:** waiting beside a collecting member, which waits for this stream, never ended (`VOLUME_FAULTS` 51000271). Recognizing a fence by a smaller distance would match ordinary disks, whose streams end up to a status interval apart (on paper).
- **Cost, by reading:** no format changes. A frontier inside such a short fence marks an intact disk as rolled back until the gap closes. That needs a node that is fenced while it runs, and whose fence ends within 1 s after it stops.
- **Test:** `LostRequirementTest`.
