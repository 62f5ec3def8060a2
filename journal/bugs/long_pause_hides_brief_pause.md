# An abandoned pipeline won after a brief pause that followed a long one

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a node was paused for 300 ms, answered a client, and was paused for 180 ms. The client abandoned a pipeline of 500 KB, which overwrote 15 of its 20 later writes.
- **Cause:** `ClientPresence` ignored brief pauses for a second after a long one, and trusted the socket for 250 ms after that reply.
- **Fix:** a brief pause that ends after the long one [counts as a backlog](abandoned_pipeline_wins_after_brief_pause.md) too.
- **Cost:** [that of any other brief pause](brief_pause_stalls_open_pipeline.md), and a [likelier stall without another writer](two_pauses_stall_uncontended_pipeline.md).
- **Test:** `ClientPresenceTest.checksTheKeyAfterABriefPauseThatFollowsALongOneAndAReply`.
