# Two cut-off groups that restarted with clocks behind stepped the cluster's time

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** two of six groups were cut off, and restarted with clocks 10 minutes behind. At the heal all nodes stepped 56 s forward, and writes between healthy nodes failed with `VERSION_EXPIRED`.
- **Cause:** [the earlier fix](cut_off_restart_steps_time.md) judged the wall clocks. When those are far behind the logs, the time starts a minute above the logs instead.
- **Fix:** it now judges the time that would start, with that margin.
- **Cost:** such a minority has no cluster time until it hears a quorum of the cluster's groups, as with clocks that are ahead.
- **Test:** `ClockAndIdentityTest.keepsTheRunningTimeWhenTwoCutOffGroupsRestartWithWrongClocks`.
