# Saturated nodes do not converge in 30 s (open)

- **Found by:** an independent tester (a model).
- **Symptom:** Three nodes on one core each served a closed loop of about 250,000 ops/s with 30% writes, and one was down for 24 s. The replicas still differed 47 and 57 s after the heal, until the load had ended. No answer was wrong.
  `workloads/saturated-heal.yaml` is a reconstruction from that report.
- **State:** The source no longer limits the catch-up. The returning node does, and most runs still miss the 30 s.

## Causes at the source, which are fixed

A temporary patch recorded each loop and transfer once a second. The 850,000 rows cost the source's loop about 1.7 s, and a saturated loop has 60 to 150 iterations a second.

| cause | fix | with those above, rows a second | convergence, s |
| --- | --- | --- | --- |
| none fixed | | 34,000 | 39 |
| Each step of a cursor passed through the loop's task queue, so it had one step in an iteration at any share | The loop queues its own steps directly | 40,000 | 40 |
| The minimum share was a constant 1/16 | It rises to a half between the third and the seventh second of a backlog | 42,000 | 33 |
| Once the rows had left the cache, each chunk of 256 KiB took a round trip to a reader thread, about 20 ms | One catch-up at a time reads 2 MiB at once (`ReadAheadCursor`) | 130,000 in two transfers | 34 |

Each row is one run on an overloaded host. A first version aged the backlog only while tasks waited. Its share never rose, since the queue is empty during each read.

A pause of the process inside a task also counted as debt, which was repaid at 1/16: 150 s for a pause of 10 s. A tester (a model) found that by reading. The debt is now at most 50 ms.

## Results

Four clusters ran at once on 32 otherwise idle virtual cores. The load ended 41 s after the heal. No run had a violation.

| convergence, s | before (4a596f97) | after | 0.4.0 |
| --- | --- | --- | --- |
| no steal | 50, 51, 80 | 24, 33, 33, 45, 46, 49, 63 | |
| about 3% steal | | 43, 53, 69, 88 | 46, 46, 48, 70 |
| a rebuild of a wiped node, no steal | 54 | 29 | |

Ordinary replication kept up: the p99 of visibility was 0.9 to 1.5 s. The change feed's pages are client requests. On nodes that pipelined `GET`s saturated, it delivered each of 53 writes within 0.3 s.

The main job at 500,000 ops/s [kept its heal](../loop-scheduling.md), in three alternating pairs with at most 1% steal and no avoidable refusal:

| | before | after |
| --- | --- | --- |
| worst second, % | 82, 85, 92 | 95, 91, 89 |
| convergence, s | 6.2, 7.0, 8.2 | 7.4, 6.9, 7.6 |

**Cost.** From its seventh second, a catch-up, copy or backup can take half of a saturated loop.

## What remains

A write needs two replicas, so the survivors accept as many as their own cores allow. The returning node has the same core for the same writes, its backlog and its compilers.
It left the frontier in each of eight logged runs after the fix. In five it also needed further catch-ups, of up to 1.2 million rows.
Those follow the cache to its tail, so they end only if they are faster than the writes.

The fix to try is backpressure: origins slow their clients' writes while a responsive replica's backlog is old and does not shrink. That changes the protocol, and must not let a slow link throttle a shard. It was not attempted.

## Tests

- Expected to fail: `LargeTransferTest.isExpectedToFailToConvergeInTimeWhileWritesSaturateTheReturningReplica`. The simulator has no CPU time, so it saturates the links.
  With four times its bandwidth and bytes, a write was still unsettled 30 s after the load had ended; that was not traced. The test allows 120 s there.
- The fixes: `BackgroundTasksTest`, `NodeLoopTest.queuesABackgroundTaskOfTheLoopForTheSameIteration` and `CatchUpCursorTest.readsManyPagesOfALongCatchUpWithEachReadOfTheEngine`.
