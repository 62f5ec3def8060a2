# `rolling-restart` refused a safe step beside a failed link

- **Found by:** an independent tester (a model).
- **How it showed:** With two nodes a site, it refused to stop a relay although the other node of its site could take over.
- **Cause:** The fix of [rolling_restart_unsafe_step](rolling_restart_unsafe_step.md) accepted only relays that share a shard with
  both ends.
- **Fix:** For nodes that share no shard, the tested links between their sites decide. A failure of one untested link is not seen.
- **Cost:** None.
- **Test:** `StopCheckTest.allowsStoppingARelayIfAnotherNodeOfItsSiteRemains`.
