# Agreement on transactions

**Problem.** Transactions need one leader for each shard, and must cost nothing while none runs.

## Decisions

- **The log record is the acceptor.** `Register.applyChange` checks the ballot when the record is applied, and the answer is the durable state. No staged state exists.
- **A register is copied at once after a reboot or a lost disk.** A copy at the first transaction would fail if another member were down by then. The status of a peer
  with an unused register counts as its answer, so such a shard sends no message.
- **An unfinished copy delays the drop of a member,** and not the member's own stream, which plain writes need.

## What failed

Checkpoints omitted the register, so a restart forgot promises and open decisions. In seeds 0 to 299 of `TRANSACTIONS`, 8 lost a decrement, and one published a
transaction that was reported as not applied. With the register in the checkpoint none does, in 5,866 elections and 73,497 applied transactions.

A member without its disk copied the register from another such member. When a third disk returned, the loss ended, and that member formed a quorum with a stale
one, so a counter went back (`DISK_LOSSES` 610000217, 610000405, 610000724). No copy now runs while a loss is suspected. The first fix also covered final losses,
which kept a forced removal waiting for `accept-loss`.

Members that disagreed on the preferred leader deposed each other, which left transactions indeterminate with no fault (`TRANSACTIONS` 7 and 741). A working leader now has
precedence, and hands over once it has drained. Letting the old leader find its decision in the stream was rejected: that result may have missed an acknowledged put.

A half-open idle connection made a transaction without a receipt indeterminate (1 of 3,000 seeds), and so did an idle client's outdated live set. Two remedies were rejected on paper: a ping before each adds a round trip to most
transactions of a large cluster, and keeping every link fresh costs up to 30 pings for each. The client pings first only if the node has left or joined the live set since its last reply, or that set has been over 1.75 s old since then.
A client with an operation every second pays nothing (`IdleConnectionTest`); a quieter one pays one round trip. A connection that breaks while its node stays live is still not noticed.

## Removed rules

Each was removed alone. The tests are in `ConsensusTest`, `RegisterTest` and `WriteTest`.

| removed or changed | a test that fails |
| --- | --- |
| C1 a majority | `seesAPutThatOnlyTwoOfFiveMembersHave` |
| C1 identical shard | `answersOnlyUnderAnIdenticalShard` |
| C2 watermarks | `leadsOnlyWithTheCommitsOfAQuorum` |
| C2 highest register; chosen again | `publishesADecisionThatOnlyAnotherVoterHasAfterItIsChosenAgain` |
| C4 a round for reads | `answersNoReadAfterAnUnnoticedChangeOfTheLeader` |
| C4 own promise first; own vote first | `logsItsOwnPromiseAndVoteBeforeItRequestsOthers` |
| C4 the promise binds | `acceptsNothingBelowItsPromise` |
| C7 | `keepsADecisionOpenUntilAQuorumReportsItsCommit` |
| C8 no copy; from any peer; not after a reboot | `votesOnlyAfterCopyingTheRegistersOfAllOthers` |
| C8 the promise is copied | `keepsItsPromiseAcrossAWipe` |
| C8 during a loss | `copiesNoRegisterFromAMemberWithoutItsVolume` |
| C9 the client resends | `repeatsATransactionThatMayHaveRunOnlyWithAReceipt` |
| precedence; draining | `returnsTheLeadershipToTheHomeWithoutAnIndeterminateTransaction` |

## Details: Transactions

Each shard has one Paxos register, whose value is the list of open **decisions**: the writes of transactions that not enough replicas have in their streams yet
(`ConsensusService`). A quorum is all members but one, so it includes a copy of every acknowledged write. The preferred leader is the first live member, home first.
A leader that has sent a round within the failure timeout has precedence. The preferred member asks it to finish its proposals and resign, so only a fault leaves a transaction indeterminate.
A member that is new, wiped or rebooted votes once it has copied the registers of all others, which it does not while two disks are missing that may return (`RegisterCopy`).

1. Other members forward a request, once (`TransactionRouter`).
2. The leader evaluates all waiting requests of a partition in one **cycle**, on the newest committed versions, with the guard and without the gate (`LatestRead`).
3. It gets their decision chosen. A cycle that writes nothing needs that round too, which proves that the leader is current.
4. Each vote lists the voter's writes of those keys that the leader may lack, decided or not (`UnseenWrites`). If one is newer than what it read, the leader withdraws the
   decision, awaits that write's, and repeats the cycle once.
5. It appends the decision to its stream until it commits, and answers. The partition's next cycle then begins (`PartitionQueue`).

A decision closes once a quorum knows its commit. A new leader first reaches the watermarks of a quorum, and publishes the open decisions again; nothing else resubmits them.

| Rule | The version of a result, whose **base** is the version that the leader read |
| --- | --- |
| V1 | It has the base's timestamp and id, and the leader's time as its **revision**, so no plain write lies between the two |
| V2 | If the base is absent or below the position that all replicas have settled, minus the maximum version age, the timestamp is that position |
| V3 | An open decision holds the purge horizon below the watermarks at which it was evaluated (`ResubmissionBarrier`) |
| V4 | A result, also the delete of an absent item, that an unfinished import could overwrite is refused |
| V5 | If that is not above the session's indeterminate writes, it is raised above them, under a [guard](guards.md) |
| V6 | Unless all members vote, the results of one transaction are [raised to the highest of their versions](guards.md#members-that-do-not-vote) |

A result depends on its sessions' contexts and on all that they read, except the single writes that it replaces.

## Not analyzed

`TRANSACTIONS` seed 77000103 at 0f257a01, 1 of 300, left a transaction indeterminate at a change of the leader, although enough replicas were up.
