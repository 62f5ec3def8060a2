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

A half-open idle connection makes a transaction without a receipt indeterminate (1 of 3,000 seeds). Both remedies were rejected on paper: a ping first adds a round trip to most
transactions of a large cluster, and keeping every link fresh costs up to 30 pings for each.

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
