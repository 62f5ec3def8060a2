# After a pause, a node shifted absolute expiries by seconds

- **Found by:** an independent tester (a model).
- **Symptom:** A node was paused for 8 s, and then got `SET key 1 EXAT t`. `EXPIRETIME` was t + 6 for good. Release 0.4.0 did so too.
- **Cause:** The node dated the queued statuses at their processing, so the median of the wall clocks, which converts Unix times, was seconds behind.
- **Fix:** A sample that is late by the cluster time of its own message changes the previous estimate only as far as it must. Without recent samples that estimate stays.
- **Rejected on paper:** Adding the whole delay, which is wrong after a step of cluster time that the sender has yet to follow. Ignoring samples after a pause, which misses queues in the network.
- **Tests:** `ClusterClockTest.keepsWallOffsetWhileItProcessesTheSamplesOfAPause` and `findsWallOffsetAfterAStepThatItsPeersHaveYetToFollow`.
- **Cost:** None.
