# A token is refused after all hosts that knew its time are destroyed (open)

- **Found by:** the simulator (`VOLUME_FAULTS`, seed 93000183, at 229991db and d5cc63bd), and then shown on node processes.
- **Symptom:** after the recovery and `accept-loss`, a session gets the permanent `TOKEN_FROM_FUTURE`. New sessions work.
- **Cause:** in the seed, two of three nodes reboot with clocks 5 s behind, and so start a time a minute above their logs. One is then destroyed. The other ran on a temporary disk, and moves to a new host
  with its original volume. No remaining disk or host has that time, so the next one starts from the wall clocks, a minute lower. The script uses clocks that are ahead instead.
- **Test:** `testing/known-bugs/run lost_cluster_time_refuses_token`, expected to fail.

## Fixes considered, none built

- Start the time higher after a loss. The survivors have the same state [whatever the lost time was](w4_version_below_destroyed_dependency.md#what-remains), so no margin suffices.
- Step the time to the token's. [An invented token](token_from_future_after_restart.md) could then move it by any amount.
- Lower the token to the present after `accept-loss`. The session's next write would get a lower version than its earlier ones, which turns a refusal into a wrong order.
