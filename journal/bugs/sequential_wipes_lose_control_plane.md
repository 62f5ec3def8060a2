# Replacing the disks of two voters in turn lost the control plane

Found by an independent tester (a model).

**How it showed** One of three voters restarted with an empty directory, and a second did once `/ready` was 200 everywhere. Every change then failed until `reset-control --force`.

**Cause** An idle leader looks for voters without state every 10 s, a small node rebuilds in 3 s, and readiness ignored the Raft group.

**Fix** A wiped node cannot know that it was a voter, so at feature level 6 every node that starts without a map in its log asks the leader (`RejoinMonitor`). The request starts a round at once.
`/ready` and `rolling-restart` wait until the group is complete, and the node either is no voter or has committed the current configuration. `/ready/redis` and `status` still show it as serving, which it is.

**Test** `VoterRepairTest.survivesTheWipeOfEachVoterOnceThePreviousOneIsReady`.

**Cost** Such a node, also a new one, is ready up to 60 s later, or 15 s if no leader answers. After that it is ready regardless, so that a lost control plane does not take data nodes out of service.
It asks only the four lowest ids of each site. A leader with a higher id counts as none, and repairs the group in its next periodic round.
