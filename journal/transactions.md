# Transactions at the leader

**Problem.** A hot key must take thousands of transactions a second, although each needs two round trips, and plain writes race them.

## Decisions

No alternative was built; each was rejected on paper.

- **One cycle for all waiting requests of a partition,** evaluated just before a log batch. Rows are loaded when a request arrives, so cold receipts do not lengthen the cycle.
- **A decision that missed a plain write is withdrawn at once.** Replacing it only after the wait would let a new leader publish it for longer.
- **The limit of 16 dots applies only where sessions' dots combine.** A flat limit would make a lone session wait for the frontier after 16 writes.
- **V2 keeps the common settled position as its floor.** A floor from the leader's own watermarks could overwrite a late resubmission unseen.
- **Range repair keeps comparing timestamps** with the purge horizon. By the revision, an old disk could keep a result whose delete was purged.

## Removed rules

Each rule was removed alone. The tests are in `ResultVersionTest`, `TransactionReadTest` and `TransactionServiceTest`.

| removed or changed | a test that fails |
| --- | --- |
| V1 fresh timestamp | `ordersAnUnseenPutWithAnEarlierTimestampAfterTheResult` |
| V2 no floor | `exceedsATombstoneThatTheLeaderHasPurged` |
| V2 present | `ordersAnUnseenPutWithAnEarlierTimestampAfterTheResult` |
| V3 | `keepsAConcurrentDeleteUntilALateResultHasSettled` |
| V4 | `refusesAResultUntilItExceedsTheVersionsOfAnImport` |
| C3 gate | `limitsTheDotsThatACounterInheritsFromItsSessions` |
| C3 undecided | `ignoresAWriteThatItsOriginAborts` |
| C5 no report | `doesNotShareASecondRoundWithALaterRequest` |
| C5 committed only | `neverPublishesTheDecisionOfAFirstRoundThatWasRepeated` |
| C5 bounds | `seesAPutThatSettlesAtTheVotersBeforeTheRoundArrives` |
| C5 overflow | `seesAPutBeyondTheSizeLimitOfAReport` |
| C5 whole | `seesANewItemInAReadOfTheWholePartition` |
| C5 withdrawal | `neverPublishesTheDecisionOfAFirstRoundThatWasRepeated` |
| C5 second round reports | `finishesBesideContinuousPlainWritesOfItsKey` |
| C5 later request joins | `doesNotShareASecondRoundWithALaterRequest` |
| C6 early | `appendsNoDecisionBeforeItIsChosen` |
| C9 indeterminate | `keepsAConcurrentDeleteUntilALateResultHasSettled` |
| C9 forward | `evaluatesOnTheDecisionOfAFailedLeader` |
| C10 dots | `limitsTheDotsThatACounterInheritsFromItsSessions` |
| C10 caps | `refusesASessionWhoseLimitsWouldHideTheResult` |
| guard | `refusesASessionThatDependsOnAWriteOfItsKeyWhichTheLeaderLacks` |
| missing rows | `refusesAKeyWhoseRowTheLeaderHasLost` |
| inherit | `makesTheReaderOfAFalseConditionDependOnWhatItRead` |
| session deps | `limitsTheDotsThatACounterInheritsFromItsSessions` |
| expiry tombstone | `hidesAValueFromLaterGetsOnceTheLeadersClockHasExpiredIt` |
| one decision | `limitsTheDotsThatACounterInheritsFromItsSessions` |
| resubmitter | `leavesAnUndecidedResultToTheNextLeader` |
| newestUntil | `limitsTheValidityOfAReadByTheRevisionOfANewerResult` |
| C6 retry | `appendsAChosenDecisionAgainAfterAnAbort` |
| `IncomingRanges` does not wait for recent results | none, with two variants of the script. The rule only serves liveness |

## Measurements

12 node processes with the default topology's delays, on one shared machine, with a Java client at each site. Runs took 10 to 25 s.

| | |
| --- | --- |
| one key with receipts, 5,000 a second, home eu1 | exact in 3 runs; p99 385 to 405 ms |
| the same after a put by each session; with 4 replicas and home sa1 | exact; p99 672 ms; 625 ms |
| 10,000 a second | exact; p99 386 ms |
| 2,000 a second while the leader is killed | exact, with no error; no reply for 2.1 s |
| distinct keys: p99 above the fastest reply of the same site | 8, 11, 12, 13, 85 and 242 ms. The last was just after the start, at load 29. The 85 is unexplained |

## Checkout

The machine was shared, with a load average of 50 to 175 on 22 cores, so these are lower bounds on speed.

| `workloads/checkout.yaml` | sales | no reply after the leader's kill | no reply after the heal | convergence |
| --- | --- | --- | --- | --- |
| 5,000 a second, twice | 300,000 of 300,000 | 2.0 s; 2.0 s | 9 s; 14 s and another 10 s | 22 s; 37 s |
| the same, once the warm-up no longer sold the stock | 224,187 sold and 25,813 left of 250,000 | 1.9 s | 11 s and another 7 s | 33 s |
| 1,000 a second | 55,000 of 55,000 | 1.8 s | 9 s | 13 s |

The counter loses two replicas in the outage. At 5,000 a second, 20,000 buyers retry against five starting nodes, and some waited 80 s; the cause was not separated from the lack of CPU.
With one replica down the rate fell to about 3,000 a second, and most retries were `OVERLOADED`.
On 20,000 counters at 200 a second, a transaction exceeded its round trips by 7 ms at the median and 27.5 ms at p99; by 12 and 82 ms at a higher load average.
A purchase on the hot key takes about 400 ms beyond its round trips, because it waits until the frontier covers its cart (C10).

## The stall after the heal

The same checkout in the simulator, where CPU time is free, resumed 2 s after the heal and had no backlog 2 s later. So retries, open decisions and the register copy were wrong guesses. Profiles and
counts of the node processes showed three other causes:

| cause | evidence | change |
| --- | --- | --- |
| The table that proves convergence kept each range in one sorted array, and a partition is never split across ranges | With 200,000 receipts in one partition, insertions were 66 to 88% of the event loop's samples at its three replicas, in the worst 10 s of each | Blocks of 256 entries |
| The probe's sample of 10,000 keys was half of the hash space, because it did not count the purchases' keys | Each round dumped half of all carts and orders | It counts them |
| A decision held 1,024 items, and each receipt is one | With one replica down, the simulator's leader managed 4,800 a second and its backlog grew | 4,096 items |

The first two slow only a cluster that `bench` is measuring. The changes were measured together, once, and the runs had different cores, so only the evidence above separates them from the machine's load.

| 5,000 a second | before: 22 shared cores, load average 108 to 125, with a profiler | after: 6 shared cores, 135 falling to 68 |
| --- | --- | --- |
| sales a second with the leader down | about 3,100 | about 5,000, after a burst of 10,800 |
| no reply after the heal | 9 s, and another 4 s | 11 s |
| convergence | 37 s | 17 s |
| longest purchase, with the outage of 15 s | 85 s | 31 s |
| retries after `OVERLOADED` | 644,808 | 50,349, nearly all in the warm-up |
| sales | 220,790, and 29,210 left | 250,000 of 250,000 |

The 11 s that remain are the restart of five nodes on those cores. The later of the two replicas listened after 6.5 s and joined the frontier after 10.0 s, and the election ended after 10.5 s.

## What an uncontended transaction waits for

It waits for no timer, only for four log writes in sequence: the leader's vote, a voter's, the entry, and its second copy. Each may first wait for a batch in flight.

| simulated log write, 200 transactions a second | p50 above the round trips | p99 |
| --- | --- | --- |
| 2 µs | 0.01 ms | 0.4 ms |
| up to 1 ms | 3.0 ms | 5.0 ms |
| up to 4 ms | 14 ms | 22 ms |

A p99 within 25 ms therefore needs log writes of under about 4 ms, including the polls of a node that batches. It has not been measured again on node processes.
These runs had the simulator's deferral of appends off. With it they show 40 ms, probably because a deferred message there delays later ones, whereas a real connection flushes it with them.

## Cassandra

| `compare-peers --conditional-writes --duration 10`: applied writes a second | Cassandra | causalkv |
| --- | --- | --- |
| `hot_key` | 130 (46 to 181); 148 in a first run | 49,219 (45,377 to 51,744); 9,138 |
| `spread_keys_cas` | 2,043 (1,910 to 2,407); 3,227 | 39,759 (38,770 to 59,990); 8,534 |
| `hot_key_cas` | 117 (53 to 136); 256 | 55 (51 to 67); 7 |

In the first run, other programs saturated the disk during causalkv's part, and a plain put took 100 ms. Compare-and-set on one key has one winner for each cycle, which has four log
writes in sequence. Batching cannot help it; C11 would.
