# The hot key cache answered a session that the replicas refused

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** after a restart from an old disk, a writer that was refused its key read the older value once other sessions had made a key hot.
- **Cause:** no node sees the context of a hit, so nothing checked it for an unverified limit. The union with the cached context also raised that limit past the gap.
- **Fix:** a replica answers the cache's read with a reply that is a miss for every session if its shard has a gap with unverified limits, or if the result's context is past one (`CachePrecondition`). This protects clients of every release.
- **Cost:** after a restart beside a dead peer, those keys are read from replicas until the peer answers or is removed. Not measured.
- **Test:** `RestartGapTest.refusesTokenOfLostPeriodAtClientWithHotKey`.
