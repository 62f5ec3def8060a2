# Two cut-off groups that restarted with clocks ahead stepped the whole cluster's time

- **Found by:** a lead from reading, confirmed by a script in the simulator.
- **How it showed:** Two of six groups were cut off, and restarted with clocks an hour ahead. At the heal all nodes stepped by that
  hour, and a write in flight between healthy nodes failed with `VERSION_EXPIRED`.
- **Cause:** A start from wall clocks needed a quorum only among the node's peers, which can be two groups.
- **Fix:** If the wall clocks are more than half of the maximum version age past the logged frontier, the node's site must also hear a quorum
  of the cluster. Two live halves still start separate times; see [token_from_future_after_restart](token_from_future_after_restart.md).
- **Cost:** After more than 15 s down, a minority that restarts alone has no time, as a single group never had. Until a quorum returns it serves
  gets of existing keys, but refuses scans and absent keys. A start of all nodes after that long waits for the aggregators first; not measured.
- **Test:** `ClockAndIdentityTest.keepsTheRunningTimeWhenTwoCutOffGroupsRestartWithWrongClocks`.
