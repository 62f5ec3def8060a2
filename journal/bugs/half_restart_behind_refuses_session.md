# The sessions of a live half that restarts with its clocks behind are refused by the other half (open after a reboot)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Two of four sites were cut off, and restarted with clocks 10 minutes behind. A session from there got `VERSION_AHEAD` at the other two.
- **Cause:** A half is a quorum, so it starts a time, a minute above its logs. The effect is that of [clocks ahead](token_from_future_after_restart.md).
- **Fix:** The same, for restarts of the processes. After a reboot the half has no measure of its downtime, so its time is ahead of the other's or behind it, whatever margin it adds.
- **Test:** `testing/known-bugs/run half_restart_behind_refuses_session`, which now reboots the half, and is expected to fail.
