# Guards

**Problem.** A result has the version of its base (V1), which orders every unseen plain write after it. That is wrong in two cases. A batch between the bases of two keys wins at one and loses at the other.
And a session's failed put replaces that session's later transaction.

No choice of versions helps. One version for all of a decision's keys, or one above the failed put, overwrites acknowledged writes that the transaction has not seen. One of the pair must not succeed.

## Decision

A decision that can have such conflicts carries a `Guard`: the base and the version of each item. It needs one only if its versions differ or are raised, and the highest is under 42 s old. Transactions on keys without recent plain writes have none.

| rule | where |
| --- | --- |
| Each vote reports the conflicting writes, also in a second round, and also those that an origin has admitted and not yet logged | `UnseenWrites` |
| From its report on, a member refuses a conflicting write with `WRITE_CONFLICT`, and keeps its acknowledgments below one | `WriteConflicts`, `GuardIndex` |
| The round waits for all responsive members, for at most their round trip and 250 ms | `Rounds` |
| A closed decision leaves its guard in the register. The leader sends it to members that have missed it | `GuardRetention`, `Rounds` |
| Above 3 MiB, the oldest guards give way to a floor, up to which every write conflicts | `GuardRetention` |
| An origin reports no success if the acknowledgment came after the guard's end, or from a new or wiped member that lacks the guards of that time | `AcknowledgmentCheck` |

A quorum of clean votes includes the origin or the follower of every write that commits by an acknowledgment, so safety needs only the first two rules and the last. The wait makes the decision yield to a write that is already logged.
Only a member that missed the round can log a conflicting write. Its stream then stalls until the failure timeout aborts the write, which is indeterminate.

Fences still use the position that a member may have acknowledged, without the guard's limit. It may have acknowledged a write before the guard arrived.

## Options

| option | result |
| --- | --- |
| no wait: a follower rejects the write, its origin aborts it, and the client takes a new version | Rejected on paper. It saves the longest round trip, but an aborted write can still be resubmitted, so it could take effect with two versions |
| the votes of all members and no withheld acknowledgments; no guard while one is silent | Rejected on paper: a failed put is likeliest while a member is down |
| guards without raised versions | Rejected on paper: a restarted origin commits the failed put without asking anybody |
| a full register delays transactions | Rejected on paper: one busy partition would stop the shard for up to 42 s |
| keys in the guard | Rejected: a decision of 4,096 long keys would not fit in the register. A collision of two digests only refuses a write |

## Members that do not vote

An origin that restarts commits its logged writes, because it cannot know whether it has acknowledged them. Survivors resubmit a dead origin's undecided writes once the guard has ended. No guard stops either.

So a decision in which one transaction's results have different versions needs the clean votes of all members: each has then reported its logged writes, and admits no conflicting one.
If a member is silent or dead, or has missed a vote in the last 5 s, the leader raises all results of each transaction to the highest of their versions (V6). An unacknowledged batch then wins at all of those keys or at none, whenever it commits.
The guard keeps the writes below that version from being acknowledged, as for V5.

| option | result |
| --- | --- |
| a restarted origin aborts the batches that the fences of all other members have withheld | The earlier rule. It failed after a downtime below 3 s, beside another down or dead member, and for resubmissions |
| a restarted origin aborts the writes that conflict with a peer's guards | Rejected on paper: guards end after 42 s, and their floor proves nothing about an acknowledgment |
| refuse such transactions until a silent member is fenced | Rejected on paper: it adds 3 s to each failover, and never ends beside a dead member |
| always raise the results | Rejected on paper: every put in flight below the newest base would conflict, so continuous puts from two sites would starve a deletion of their partition without any fault |

## What remains

A restart can commit a failed write between a base and a raised result. It [does so only once that result is visible](bugs/failed_write_is_read_before_its_transaction.md), so no get returns the write.

Continuous batches from a distant site, beside continuous puts of one of their keys, can make every round of a transaction on those keys report a conflict. So can continuous puts from two sites while a member is down. It is then refused after 2 s.

## Evidence

The simulator's users now race transactions with batches, and with their own puts that time out in flight. Its checker requires one winner for each batch and decision, and results above their session's failed writes.
With raised versions and no guards, it found a split batch in `TRANSACTIONS` seed 4, and overwritten acknowledged puts in seeds 7, 10 and 14.

`RaceSeedTest` failed 6 of its first 24 seeds before V6 and the comparison with partition tombstones. It takes about 0.4 core-seconds a seed, and `TRANSACTIONS` about 2.5, on a loaded machine.

| commit | seeds | failures |
| --- | --- | --- |
| e1a6c3a2 | 6,000 of `RaceSeedTest`, from 100,000 | 1: [a failed write is read first](bugs/failed_write_is_read_before_its_transaction.md) |
| ef0e6386 | 8,000 of `RaceSeedTest`, from 200,000 | none |
| ef0e6386 | 150 of `TRANSACTIONS`, from 5,007,000 | 3 gaps in a change feed |
| 1bfc13e1 | 1,000 of `RaceSeedTest`, from 300,000 | none |
