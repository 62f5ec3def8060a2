# Two old disks republish a dropped decision

**Open**, at feature levels 5 and 6.

- **Found by** the simulator (`TRANSACTIONS` seed 40082, on a build during the work on [logged votes](../logged-votes.md)).
- **How it showed:** a counter missed a decrement. In the scripted test, two purchases from a stock of 5 both have their receipts, and the stock is 4. No loss is reported.
- **Cause:** a member counts as rebuilt once it has collected its stream, but it has the register only once all peers have answered its copy (C8). Until then, their answers are only in memory. The bug needs these steps:
  1. One member keeps an open decision that a later leader has dropped, and gets no later round.
  2. A second member loses its disk (old or empty), and is rebuilt. It gets no answer from the stale member.
  3. It restarts, which discards the third member's answer. Without the restart, the script gave the right result.
  4. The third member loses its disk. Both then copy the outdated register, and the next leader publishes its decision.

  At level 5, the decision is that of an isolated leader. At level 6, it has the stale member's clean vote, which its proposer counts when it copies the register.
- **Fix:** none. Logging each answer on arrival would not be enough, because the third member's answer can be lost too. The attempt is below.
- **Test:** `LostRegisterTest.isExpectedToFailToKeepADecisionDroppedIfTheFirstMemberHasOnlyItsRows`, for both levels, with old and with empty disks. Its other test shows that a completed copy prevents the bug.
- **Cost:** no product code changed.

## The attempt

`StreamRecovery.collectStreams` skipped the own stream of a `RECOVERING` replica while `ConsensusService.awaitsRegisterCopy` held. That needs no format. The second lost disk then counts as a possible loss, whose acceptance ends all ballots.

| check | result |
| --- | --- |
| the four failing scripts | a refusal (`RECOVERING`, until the volumes return or an operator acts) instead of the wrong answer |
| `TRANSACTIONS` seeds 40000 to 40199 | no violation. The fault injector skips a disk loss while another member recovers, so these seeds do not reach the refusal |
| the other tests in `atomicity`, without the seed tests | passed |
| `durability` | 19 classes passed before the run's timeout |
| all other tests, and clusters of processes | not run |

It was not kept, because it changes the recovery of every lost disk, also in shards without transactions, and these points are unchecked:

- A copy waits while a loss is open (`mayRegainLostCopy`) and for the peers' watermarks, so it and the recovery might wait for each other.
- A shard that has lost no write would need an operator.

To test it, make `LostRegisterTest` replace the disks through `SimulatedNode`. Otherwise the injector skips the second loss, and the bug only seems to be fixed.
