# An old image made two intact replicas report their shard as lost

- **Found by:** the simulator (`HIDDEN_ROLLBACK`, seed 94000518, at fcbce80d and fe1e2a17), and then scripted with the default settings. It was not run on node processes.
- **Symptom:** a node reboots from an image while all nodes that followed its stream are down. When they return, all three replicas log `ranges_lost` for the whole shard, and refuse it with `RECOVERING`.
  No block is damaged. `accept-loss` keeps the newest values, but merges the image's rows, so a key whose tombstone is purged exists again.
- **Cause:** the node opens a gap that starts below its peers' purge horizon. The two peers merge that gap from each other at the same time. `OutgoingCatchUp` takes a requester whose gap starts
  below the horizon for one that has missed deletes (`needsWholeCopy`), although both followed the lost period. Each so marks all its rows as missing, as the image does, and no source remains.
- **Fix:** a requester needs no whole copy for a gap if that gap has a witness, and its own horizon or checkpoint has reached the source's horizon. The replica with the highest
  horizon therefore keeps its rows, and the others have a source.
- **A first version** did not require the witness. By reading, a repair of one damaged block raises the image's horizon to its source's, which would have passed for the proof and kept its deleted keys.
- **Test:** `PurgedGapTest`, with images of 10 and 45 s.
