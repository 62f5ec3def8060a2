# An image and a wiped disk brought a purged key back

- **Found by:** reading (a model), and then scripted in the simulator.
- **Symptom:** a node rebooted from an image from before a delete, and a wiped peer copied the shard from it while the third replica was down. After that replica had returned, all three had the deleted value.
- **Cause:** the delete lay inside the image's gap, and its tombstone was purged. A catch-up compared only `complete` with the purge horizon, so a replica that had passed the gap got no whole copy. It also answered anti-entropy for positions inside the gap.
- **Fix:** a catch-up that merges a gap from below the purge horizon is a whole copy (`OutgoingCatchUp`), and a replica answers no digest above the start of a gap (`AntiEntropy`). The test fails without either. While it has a gap, a catch-up also stores no row at or below its purge horizon; that has no test.
- **Cost:** none with intact disks, whose gaps start above every horizon.
- **Test:** `PurgeTest.keepsAKeyDeletedThatAWipedReplicaHasCopiedFromAnImage`.
