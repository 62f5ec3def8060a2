# An old image makes two intact replicas report their shard as lost (open)

- **Found by:** the simulator (`HIDDEN_ROLLBACK`, seed 94000518, at fcbce80d and fe1e2a17), and then scripted with the default settings. It was not run on node processes.
- **Symptom:** a node reboots from an image while all nodes that followed its stream are down. When they return, all three replicas log `ranges_lost` for the whole shard, and refuse it with `RECOVERING`.
  No block is damaged. `accept-loss` keeps the newest values, but merges the image's rows, so a key whose tombstone is purged exists again.
- **Cause:** the node opens a gap that starts below its peers' purge horizon. The two peers merge that gap from each other at the same time. `OutgoingCatchUp` takes a requester whose gap starts
  below the horizon for one that has missed deletes (`needsWholeCopy`), although both followed the lost period. Each so marks all its rows as missing, as the image does, and no source remains.
- **Test:** `PurgedGapTest`. An image of 45 s is expected to fail, and one of 10 s recovers.

No fix was tried. One would have to prove that the requester holds the gap's entries up to the source's purge horizon; a wrong proof brings deleted keys back without a report.
