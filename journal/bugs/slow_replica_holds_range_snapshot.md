# A range read stayed on one replica's slow link

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** With 1 MB/s to the nearest replica only, `getPartition` of 6 MB timed out. It had taken under 1 s.
- **Cause:** 6c6ec5d7 sent no hedge while an attempt made progress.
- **Fix:** That commit is undone, which reopens [hedges_starve_large_value](hedges_starve_large_value.md).
- **Cost:** A hedge transfers a large frame again, and the copies compete if the slow link is the client's own.
- **Test:** `SlowReplicaLinkTest.hedgesARangeReadWhoseFirstPageIsOnASlowLink`.
