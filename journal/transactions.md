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

## Checkout and Cassandra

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

| `compare-peers --conditional-writes --duration 10`: applied writes a second | Cassandra | causalkv |
| --- | --- | --- |
| `hot_key` | 130 (46 to 181); 148 in a first run | 49,219 (45,377 to 51,744); 9,138 |
| `spread_keys_cas` | 2,043 (1,910 to 2,407); 3,227 | 39,759 (38,770 to 59,990); 8,534 |
| `hot_key_cas` | 117 (53 to 136); 256 | 55 (51 to 67); 7 |

In the first run, other programs saturated the disk during causalkv's part, and a plain put took 100 ms. Compare-and-set on one key has one winner for each cycle, which has four log
writes in sequence. Batching cannot help it; C11 would.
