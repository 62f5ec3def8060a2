# A reboot with most clocks ahead expired values early

- **Found by:** an independent tester (a model), from a limit in the manual.
- **Symptom:** three sites rebooted, two with clocks 2 h ahead. A lock with an hour to live was gone, and a second `SET NX` succeeded.
- **Cause:** cluster time restarted from the clocks of most sites, and waited only 1 s for the others.
- **Fix:** it restarts from the lowest site's clock that is above the logs. If that implies over 10 minutes of downtime, it waits up to 10 s for silent sites (`ClockSynchronizer`).
- **Test:** `ExpiryTest.keepsAValueThroughARebootOfAllNodesWithMostClocksAhead`.
- **Cost:** a site whose clock is behind by less than the downtime holds cluster time back by that error, which the slew removes at 1.8 s an hour. Values from before the reboot then expire late. A restart of all nodes after 10 minutes takes 9 s longer if a site stays down.

## What remains

If every site that answers is ahead, the nodes have the same logs and readings as after a real downtime (`ExpiryTest.countsAnErrorOfAllClocksAtARebootAsDowntime`). These options were rejected on paper:

| option | result |
| --- | --- |
| wait for every site | A restart beside a failed group would serve nothing, against P3 and P4 |
| count no downtime unless all sites agree | Survivors would restart at the end of their logs, below the positions of sites that failed later. That makes [reused time](../cluster-time.md) the usual case, and each outage would delay the time for weeks |
| add the downtime once the last site agrees | The step would expire the values that were written since the restart early |

If all clocks are behind the logs, the margin of a minute still expires values early by up to that minute.

**Checked by an independent reviewer (a model):** the nodes cannot tell clocks that are all ahead from downtime, and to refuse such keys in both would break P3. But this does not prove that no fix exists, and none was attempted.

- A late expiry is allowed, so both executions may keep the value. The second option fails only because positions and expiries share one time. Expiries that discount a downtime which not all sites have confirmed were not considered.
  They need a new format, and a rule for the sessions that have seen a value expire at a site that failed later.
- One correct clock does not prevent the bug if its site starts late (`ExpiryTest.isExpectedToFailToKeepAValueIfTheOnlyCorrectClockStartsLate`: 15 s with an error of an hour, 4 s with one of 2 minutes).
- The margin is the nodes' own choice, so the argument does not cover it (`isExpectedToFailToKeepAValueThroughARebootWithClocksBehindTheLogs`).
