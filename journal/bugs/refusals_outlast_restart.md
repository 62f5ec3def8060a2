# Refusals last for over 3 s after a restart

- **Found by:** the benchmarks, with [11 s](../earlier-fault-performance.md#power-loss-at-all-sites) after a restart of all sites and 13 s after a heal.
- **Status:** open. [Faster starts](../restart-time.md#a-power-loss-at-all-sites) did not end the refusals sooner.
- **Causes:** in those runs, probably the start of the JVMs and code that is not compiled yet. The simulator has no CPU time, so no test shows that cause.
  An independent tester (a model) found a second one there: an origin takes no write until a peer has received the writes that were in flight.
- **Measured in the simulator:** with 2 MB in flight, one origin refused writes for 1.3 s after a restart of all nodes, for 2.7 s on links of 1 MiB/s,
  and for 8.5 s at 256 KiB/s. With that backlog at two origins and the slowest links, the cluster needed about 95 s to recover fully, where 30 s are promised.
  Why that exceeds the backlog's transfer time was not traced.
- **Test:** `RestartAvailabilityTest.isExpectedToFailToAcceptWritesSoonAfterARestartWithABacklog`, for the second cause.
