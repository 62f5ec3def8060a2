# The sessions of a live half that restarts with its clocks behind are refused by the other half (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Two of four sites were cut off, and restarted with clocks 10 minutes behind. A session from there got `VERSION_AHEAD` at the other two.
- **Cause:** A half is a quorum, so it starts a time, a minute above its logs. The effect is that of [clocks ahead](token_from_future_after_restart.md).
- **Status:** No fix was tried.
- **Test:** `testing/known-bugs/run half_restart_behind_refuses_session`, which is expected to fail.
