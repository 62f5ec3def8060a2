# A brief pause after a long one stalls an uncontended bulk load

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** after pauses of 300 and 180 ms with a reply between them, an open pipeline of 20 MB took 10 s instead of 1.4 s, and its first `SET` got `TIMEOUT`. That happened in 5 of 5 rounds, and in 1 of 4 before 07127eb7.
- **Cause, by reading:** while the write waits for the frontier, `ClientPresence` records the long pause although a reply has followed it. The write then waits for evidence instead of checking its key.
- **Status at 448517e1:** open; nothing was built. 07127eb7 stays, because it [prevents a lost write](long_pause_hides_brief_pause.md). The fix to try is to record no pause that ended before the last evidence.
- **Fix:** [The contact time](../redis-contact-time.md) replaced the detection of pauses. The rest of this entry describes commit 448517e1.
- **Test:** `PausedNodeWriteTest.acceptsALongPipelineFromABriefPauseThatFollowsALongOne`.
