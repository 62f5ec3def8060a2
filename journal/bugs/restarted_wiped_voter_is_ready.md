# A wiped voter that restarted before it had rejoined was ready, and the next wipe lost the control plane

- **Found by:** an independent tester (a model).
- **Symptom:** Each of three voters is wiped once all nodes are ready, and its process restarts once in the few seconds between serving and rejoining. Every change then failed with "the control plane has had no leader for 30 s".
- **Cause:** `RejoinMonitor` checked the Raft group only after a start without a map, and the first process had logged the map.
- **Fix:** The check runs at every start until one has succeeded, which the file `control-joined` in the data directory records. A marker of the opposite meaning would miss a crash between the logging of the map and its creation.
- **Cost:** While the group has no leader, each start of such a node is unready for 15 s.
- **Test:** `VoterRepairTest.survivesTheWipeOfEachVoterOnceThePreviousOneIsReady`.
