# A process that continues from a snapshot of its memory

The known case was a lost handoff. It was only reasoned, because the simulator could not copy a process. It now keeps the process aside while a new one runs, and then resumes it.

That showed a simpler case, with one fault and all peers running. The resumed process passed its lost period with a heartbeat, and gave a writer the older value.
Nothing compared a running process with its peers. `MemorySnapshotTest` has both cases, each with a monotonic clock that is restored and one that is not. All four read stale data before the fix.

| option | result |
| --- | --- |
| a token relies on a handoff only while a second failure group follows the stream | Prototyped as one condition, `hasFollower`, in `DependencyMarkerWriter`. A sole survivor then never settles its failed peers' last writes: 8 of 300 seeds of `SIMULTANEOUS_OUTAGE` failed, and none without it. It does nothing for a lost write |
| treat every pause as a start | Not built: each pause beside a failed node would open a gap, with its refusals and its limit of 256 |
| **hold the streams after a pause until the running nodes have reported** | Chosen (`PauseVerifier`). No format or token changes. Beside a failed member, a stream resumes about 0.5 s later |

A wrong guess: the first option was expected to enlarge tokens. In one run each of `two-group-outage` at 6,000 operations a second, both had a token p99 of 54 B and no avoidable refusal. Higher rates, with more writes in flight, were not measured.

A frontier above the node's stream only makes it wait. It is no proof, since a fence or the limits of a hidden write can raise it, and a false rollback would count as a lost disk.

## What remains

1. A sole survivor pauses, and continues.
2. Its snapshot is taken instead. It takes a handoff, and a node that then fails replaces the dot in a token by the requirement's position. The snapshot is restored.

All running nodes have the same state and inputs. In 1, the frontier later gives sessions the same limits, and P3 requires their reads (`UndetectedImageTest.servesTheSameLimitsAfterAPauseWithoutAHandoff`).
The two rejected options would each tell these apart, the second only if a clock shows the pause.

A jump of under 1 s is not checked, and a process with restored clocks sees no jump until it hears a peer. [The followers' watermarks](bugs/memory_snapshot_reads_stale.md) expose both.

## Details: Pauses

A process whose cluster time jumps by more than the failure timeout may have continued from a snapshot of its memory. It extends a stream again only when all members
have sent a new status, or 0.5 s after it has heard any peer or a new F (`PauseVerifier`). A member that has more of the stream proves a rollback.
If F has passed the stream, and no fence can explain that, the stream waits until all members have answered and caught up.
