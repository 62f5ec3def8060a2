# A reboot with clocks behind the logs added the margin twice

- **Found by:** an independent tester (a model).
- **How it showed:** Five sites rebooted with clocks 40 s behind their logs. Values then expired 113 s early, where up to a minute is documented. In the simulator, 91 of 150 orders of the starts showed it.
- **Cause:** A node without a time logged the frontier of the nodes that had just restarted time. It took that for a position from before the reboot, and added the margin to it.
- **Fix:** Before it adds the margin, a node waits while its highest position has just risen. If that keeps rising, the source has a time, and no margin is added (`PositionTrend`). None of the 150 orders then failed.
- **Cost:** Such a start can take a second longer.
- **Test:** `ExpiryTest.addsTheMarginOnceAfterARebootWithClocksBehindTheLogs`.
