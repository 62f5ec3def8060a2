# A cut-off survivor serves a shard that has lost two disks

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** site C is cut off. A and B acknowledge a write w, and are wiped. A new session at C reads the older value, although the manual said that such a shard refuses its keys.
- **Status:** no fix is possible. It breaks no promise, and the fault model says when the refusal begins. `CutOffSurvivorTest` asserts that.

C and the new session have the same state and inputs in these executions:

1. A and B crash at time t, with their disks intact, and nobody writes w. Two groups are down, and C's value is the newest, so P3 requires C to answer with it.
2. C is cut off at t. A and B acknowledge w, and are wiped. No message from either reaches C.

Any rule that refuses in 2 refuses in 1, which is the outage that the store exists to survive. The answer in 2 breaks no causal order: the session has not seen w or anything that depends on it.
A session that has is refused, by its dot or its limits. C refuses every session from the first status that shows both losses (`LossMonitor.getCurrentLoss`).
