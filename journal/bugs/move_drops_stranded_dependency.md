# A move between sites dropped a dependency that was already unreachable

**Fixed, except [between the halves of four groups](#four-groups).** Found by the model that wrote [the rule for moves](../moving-clients.md), in the simulator.

A Redis client without a token that a load balancer moves relies on the frontier for its past. The frontier lacked three parts of it.

| symptom | fix | cost |
| --- | --- | --- |
| All copies of a message are down. The client reads the edit that depends on it, and is moved. The next site answers with the older message | Level 6: the node publishes such a dot in the gap table, and answers once a quorum of the groups has logged it. Every node behind a balancer adds those dots to its commands until its frontier covers them (`StrandedDotExchange`) | The first result with a new such dot waits a tick and a round trip. The key is refused to the clients of all balancers, at every site |
| The client's write fails at the first site, and later replaces its transaction at the next | Level 6: a connection's version floor starts 2 s before its first command | Behind a balancer, a transaction on a key from before that floor has a [guard](../guards.md) for the connection's first 40 s, and so waits for the farthest replica. Not measured |
| The client is moved to the other live half of a partition, and misses its write | A node behind a balancer refuses commands without a token while three independent groups are silent | They are also refused if those groups are really down, which is beyond P3 |

- **Tests:** `SiteMoveTest.keepsADependencyThatWasUnreachableWhenItWasRead` and `isRefusedInTheOtherHalfOfAPartition`, and `SiteReadinessTest.ordersTheTransactionOfAMovedClientAfterItsFailedWrite` on node processes.
- **A bug in the fix,** found by an independent tester (a model): a write that began with the partition was answered once the frontier of its half covered it, and the other half served again as soon as it heard the first.
  The check now applies to the reply too, and counts only reporting nodes (`SiteMoveTest.acknowledgesNoWriteThatOnlyTheFrontierOfOneHalfCovers`).

| rejected on paper | why |
| --- | --- |
| refuse every result with such a dot | Each write of a site inherits the dots of its past, so most recent values would be refused for the whole outage |
| a moved client depends on all positions | That refuses every shard with two members down, and all writes |
| a surviving replica appends a requirement for a write that it lacks | It refuses the key to sessions with tokens too, and a client can invent a dot |
| add the dot to the past of every other site | A site that is down at the time would lack it when it returns |
| pass the real floor on like a dot | A site's isolation is the likeliest cause of both the failed write and the move |

## Four groups

Among four independent groups, two take writes. A half cannot tell a live other half from the outage of two groups, in which P3 and P4 require it to serve, and the client brings nothing that could. A refusal would stop every such client in each of those outages.
The wrong answer needs a partition into two and two, a balancer that reaches both halves, and a move during it, so the nodes serve.
The expected failure is `SiteMoveTest.isExpectedToFailToKeepItsWriteInTheOtherHalfOfFourGroups`.

**Checked by an independent reviewer (a model):** the argument holds for the nodes. The half that writes sees the outage of the other two groups, and so does the half that reads, so one must refuse a request that P4 or P3 requires.
A tie-break between the halves does not help, since both must serve reads. The test shows the stale read.

It rests on P4's "if". The brief says only "writable only if", and by that wording the nodes could refuse these clients' writes while two of four groups are silent.
It also assumes a balancer without memory. One that never moves clients to a site which their last site had reported as silent would refuse only in overlapping outages. Neither was tried.
