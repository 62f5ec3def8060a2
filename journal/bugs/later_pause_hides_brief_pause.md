# An abandoned write wins if a long pause follows its brief pause

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a node was paused for 180 ms, ran for up to 4 ms, and was paused for 300 ms. A pipeline abandoned in the first pause overwrote 20 of 120 later writes, and a single `SET` 5 of 120.
- **Cause, by reading:** `ClientPresence` takes the start of the long pause as the contact time, and ignores the brief one whose input is still unread.
- **Status at 448517e1:** open; nothing was built. The fix to try is to extend a long pause back to the start of an undrained brief one.
- **Fix:** [The contact time](../redis-contact-time.md) replaced the detection of pauses. The rest of this entry describes commit 448517e1.
- **Test:** `PausedNodeWriteTest.keepsALaterWriteIfALongPauseFollowsTheBriefPauseOfAnAbandonedOne`.
