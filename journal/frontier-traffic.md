# Fewer periodic messages

*Problem.* An idle node of 12 sent 481 packets a second, each of which wakes a peer. Under load, summaries were the largest class that shares no packet with a write.

*Options.*

- A longer tick delays every step from a write to the frontier, and visibility at p99 has little slack.
- Skipping the heartbeat of a stream that has just sent an append saves no packet, since deferred messages already share them.
- Summaries could travel with appends, but have their own connection so that congestion is not taken for a failure.
- **Slow down only where nobody waits.** Chosen, as two rules in `RoundSchedule`.

F needs every node's report, so one busy node must speed up all. A flag in the node states does that, and costs nothing while it does not change.
The idle interval is 120 ms, because a stream counts as interrupted after 250 ms and a takeover starts after 375 ms.

Simulator, 12 sites with one node each, per node and second (`FrontierTrafficTest`). A packet is a distinct destination, lane and tick.

| | messages | frontier packets | replication packets | mean lag of F |
| --- | --- | --- | --- | --- |
| before, idle | 770 | 275 | 206 | 359 ms |
| rounds every third tick, idle | 303 | 91 | 70 | 589 ms |
| before, one user | 772 | 275 | 206 | 361 ms |
| fewer summaries to near sites, one user | 656 | 159 | 206 | 363 ms |

On 12 idle node processes with emulated round trips, sharing a virtual machine of 8 cores, a node took 15.3 and 10.2% of a core with a round
every tick, and 8.5 and 7.3% with this schedule (two alternating runs, from 45 to 65 s after the start). The target of 2% is not met. The rule for
summaries was not measured alone on node processes.

*Cost.* The first write after 5 idle seconds meets a frontier that is about 230 ms older. It is still visible on arrival, but a second write that
depends on it can wait that much longer.
