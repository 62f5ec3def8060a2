# A process from a snapshot of its memory passed its lost writes

**One case is open.** Found by reading, by a reviewer (a model). Each case gave a stale read once it was scripted (`MemorySnapshotTest`).

## The snapshot is under 1 s old, or the clocks are restored too: fixed

- **Cause:** only a jump of the time made the process compare itself with its peers. Without one, its next heartbeat passed the lost writes, and a follower's status acknowledged entries that the follower did not have.
- **Fix:** every `received` watermark is the end of an append, so any other position proves a lost run, with no clock and no round trip (`UnconfirmedAppends`).
  - A follower refuses an append that starts below its watermark, which keeps the evidence.
  - The origin checks each status, acknowledgment and request for a transfer. At a fork it counts as a lost disk, and discards its watermarks (`SnapshotDetector`).
  - Until then it refuses a dot of its own stream above what a follower has confirmed. No other token has one. A token's limits need no such rule, since they also need the followers' streams.
- **A wrong first version** trusted acknowledgments, and one that was still in flight from the lost run confirmed the new heartbeat.
- **Cost:** no format changes, and no request waits. A stream keeps up to 4,096 positions. An acknowledgment that a fence or a guard has lowered waits for the next status. A follower of 0.4.0 erases the evidence.

## No running member has the lost period: open

The other holder of the write is down or cut off, and the remaining members had received nothing of that period. The stream then continues without it.

**If the process sees no pause, no rule can refuse all such tokens of the present form:**

1. The third member is down. From t on, the other nodes hear neither O nor B, nor a node N. O pauses for 0.8 s, and B and N fail meanwhile.
2. The same, but O's snapshot is taken at t, and O runs on. O and B commit w, and N's frontier replaces its dot by the limit p. After 0.8 s, O continues from the snapshot.

All running nodes have the same state and inputs in both. In 1 the frontier later gives sessions the same limit p, and P3 requires their reads.
To issue no such limit, every failure of a follower would have to open a gap, since restored clocks show no pause at all. The writes in flight then stay undecided, since 2 may have committed them, and a sole survivor refuses their keys for the whole outage. That breaks P3 after an ordinary outage.

**If it sees a pause, the bug is not shown to be unfixable.** A prototype opened a gap whenever a member had not answered after a pause.

| check | result |
| --- | --- |
| the script of this case | The token is refused |
| 120 seeds of `INTERRUPTED_SURVIVORS` | No violation |
| a write is in flight when both peers fail, and the survivor then pauses for 2 s | Its key is refused until a peer returns. Without the prototype it is served |

The last row breaks P3 after an ordinary stall, so the prototype is not used. A variant that first aborts the writes in flight would avoid that, and protect all later writes. It was not built.
It would give every pause beside a failed node the costs of a restart: an open gap, and the limit of 256.

`node --restored` cannot be applied to a running process, so do not resume a node from a snapshot of its memory. The expected failure is `isExpectedToFailToRefuseAWriteOfWhichNoRunningNodeKnows`.

**Checked** by an independent tester (a model): the argument holds only for the present tokens. A token that kept its dot until other groups know the frontier would tell the two executions apart. That was not built.
