# A pause between two clock readings backdated a Redis write

- **Found by:** `ImportDuringPauseTest`, twice on a loaded host. The second case below was found by a model that read the code.
- **Symptom:** An import overwrote a `SET` that was sent and acknowledged after the import had begun. Such a write would also lose to other sessions' earlier writes.
- **Cause:** Two calculations took two readings of the clock for simultaneous. A pause between them lowered the version by its length, and an import allows for only 1 s.
  1. The Redis port's engine pings its own node by a method call. It timed the ping with the system clock, and the node answered with the time that its loop had cached.
     After a pause just before the engine's tick, the answer seemed to prove that the engine's cluster time was too high. It stayed lowered until the next answer of an available node.
     Requests from sockets were not affected, because the loop reads the clock after each read.
  2. `ClientPresence` subtracted the age of the contact time, by a new reading, from a cluster time that its caller had read before.
- **Fix:** A node refreshes its clock before it answers a ping. The contact time is converted by the engine's offset, with no reading. That also corrects the bounds of late writes and transactions.
- **Cost:** One more clock reading for each ping, and fewer for each Redis write. Not measured.
- **Test:** `ProtocolNodeTest.answersAPingWithTheTimeAfterAPauseInTheSameIteration`, `ClientPresenceTest.datesAWriteAtTheContactTimeDespiteAPauseBeforeEachClockRead`.

## Reproduction

A debugger suspended an unchanged node process for 2 s at a breakpoint, in the scenario of `ImportDuringPauseTest`.

| breakpoint | lost writes before | after |
| --- | --- | --- |
| `NodeLoop.runIteration`, as a control | 0 of 3 | 0 of 1 |
| `ClientEngine.handleTick` | 3 of 3 | 0 of 5 |
| `ClientPresence.computeVersionMicros`, for a key with a replica at the node | 0 of 4 | not run |
| the same, for a key without one | 2 of 2 | 0 of 2 |

The failed runs kept no versions. The first case fits them, since it needs no pause but the test's own.

## A wrong guess

The first failure was attributed, by reading, to a cap that hid the write from a reader without a dependency. The test was made to wait 30 s for the value, and failed again.
It now reads once. A cap can hide such a write, so the reader has the writer's token.
