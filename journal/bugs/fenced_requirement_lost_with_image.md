# An image lost a requirement below a fence, and a read was stale

- **Found by:** the simulator (`HIDDEN_ROLLBACK`, seed 303001370 at 0405693c), and then scripted.
- **Symptom:** a cut-off node took a handoff while the others fenced it. It returned as an older image while the write's origin was down, and answered the reader of that write with the older value.
- **Cause:** a fence explains limits up to the gap's `maxLimit`, so they were not unverified. But a fence counts only as far as the other streams are complete, since a requirement needs no acknowledgment. The gap dropped that condition.
- **Fix:** while the gap is open, the guard raises a context that has reached its fenced part to that position in all streams. A failed member's stream ends that part, unless a known frontier is higher; later limits are unverified.
- **A first version** also matched gaps without a fence, whose `maxLimit` is a few microseconds above their start, and refused intact sessions in 2 of 200 seeds of `INTERRUPTED_SURVIVORS`.
- **A second version** required the other streams beyond the frontier too. If one of their origins had failed, it refused intact sessions for the whole outage (seed 105 of the default mix).
- **A third version** required them as far as the replica's frontier had passed them. If no frontier had passed the target, the read was stale (2 of the 4 cases of `FencedImageTest`).
- **A fourth version** needed no guard: the gap opened only after all members had caught up. A node that could not catch up then refused writes that P4 requires (`MachineImageTest`).
  It also ended the fenced part at a live member's undecided write, which marked an intact disk as rolled back (seed 7350095 of `ROLLING_OUTAGE`).
- **Cost, by reading:** if the failed member returns in the round trip in which the gap spreads, a frontier can pass the lowered `maxLimit`, and the disk is marked until the gap closes.
- **Test:** `UndetectedImageTest.refusesTheTargetOfALostHandoffBelowAFence`, `FencedImageTest`.
