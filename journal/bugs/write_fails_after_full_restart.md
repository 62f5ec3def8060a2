# A new client's write failed at once after all nodes restarted

**Found by** `CompatibilityTest`, in 12 of 286 runs. An independent tester (a model) traced it, and saw it in 5 of 20 restarts of node processes.

**Cause.** After a start no follower has acknowledged a heartbeat yet. Every replica refused with `NOT_ENOUGH_REPLICAS` as if that would
last, so the client gave up after one pass.

**Fix.** For three failure timeouts after a stream's first append, the refusal is marked as imminent. The node parks the write and the client retries.

**Cost.** If a survivor restarts or gets a new stream during a real outage, writes that cannot succeed there fail up to 3 s later. Not measured.

**Test.** `RestartAvailabilityTest.reportsNoLastingReplicaShortageAfterAllNodesRestart`.
