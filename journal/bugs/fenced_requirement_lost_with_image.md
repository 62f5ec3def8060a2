# An image lost a requirement below a fence, and a read was stale

- **Found by:** the simulator (`HIDDEN_ROLLBACK`, seed 303001370 at 0405693c), and then scripted.
- **Symptom:** a cut-off node took a handoff while the others fenced it. It returned as an older image while the write's origin was down, and answered the reader of that write with the older value.
- **Cause:** a fence explains limits up to the gap's `maxLimit`, so they were not unverified. But a fence counts only as far as the other streams are complete, since a requirement needs no acknowledgment. The gap dropped that condition.
- **Fix:** the guard keeps it for such a limit while the gap is open, as far as the frontier has passed the other streams.
- **A first version** also matched gaps without a fence, whose `maxLimit` is a few microseconds above their start, and refused intact sessions in 2 of 200 seeds of `INTERRUPTED_SURVIVORS`.
- **A second version** required the other streams beyond the frontier too. If one of their origins had failed, it refused intact sessions for the whole outage (seed 105 of the default mix).
- **Not covered, by reading:** the replica's frontier has not passed the requirement's target. Lowering `maxLimit` to the other streams would close that, but would mark intact disks as rolled back.
- **Test:** `UndetectedImageTest.refusesTheTargetOfALostHandoffBelowAFence`.
