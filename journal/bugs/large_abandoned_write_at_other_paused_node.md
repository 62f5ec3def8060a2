# A large abandoned Redis write beat a half-closed later one at another paused node

- **Found by:** the author of the fix for [abandoned_write_beats_write_after_pause](abandoned_write_beats_write_after_pause.md) (a model), on node processes.
- **Symptom:** Two nodes were paused together. A client abandoned a write at one that exceeded the socket's receive buffer, sent the later write to the other, and
  half-closed. Up to 20 of 20 acknowledged writes were lost after a pause of 600 ms, and 17 after one of 160 ms.
- **Cause:** Both writes were dated at their arrival, and the end of the large one arrives only after the pause. Each read the key before the other was sent.
- **Fix:** Arrival times do not order writes that a pause has delayed, so such a write is refused while its client may have left. That covers the connections from
  before the end of a pause of 250 ms, and after a pause of 50 ms those with 32 KiB of input, half of the default receive window.
- **Safety:** The new branch only waits or refuses. A write leaves it by the existing rules: at the current time once its client is known to be connected, or at
  the contact time once the connection is reset.
- **Cost:** A half-closed write from a pause gets `TIMEOUT`, even if no other node was paused, which its node cannot know. A half-closed pipeline gets two, 0.5 s apart,
  which show that its client is waiting. So does a bulk load that ends during a garbage collection of 50 ms. An open pipeline that begins in a pause and
  exceeds the read-ahead gets one, after up to 9 s.
- **Not covered:** [A pause too short to detect](write_abandoned_within_kernel_tick.md), and a pause of under 250 ms with a receive window below 32 KiB.
- **Test:** `AbandonedWriteTest.refusesWritesFromAPauseOnlyWhileTheirClientMayHaveLeft`, `ClientPresenceTest.appliesAPauseOnlyToConnectionsFromBeforeItsEnd`,
  `refusesAfterABriefPauseOnlyInputThatMayHaveFilledTheReceiveBuffer`.
