# Checks that were loosened after failures

An independent reviewer (a model), who wrote none of them, judged each loosened test and oracle that was still in force against the
[promises](../docs/guarantees.md). "Kept" means that the change hides no broken promise. Unless a row names a run, the verdict is from reading.

| commit | change | verdict |
| --- | --- | --- |
| f0e2185e | One damaged block let the simulated operator accept any loss, and skipped the final checks | **Restored.** Damage explains a loss only in its own shard, while a member has a temporary disk, and if no member's disk stayed intact. The checks of dropped copies, purging and anti-entropy always run, and the sessions are probed unless a write is lost |
| 1ce6966b | `VOLUME_FAULTS` counted every remount as a destroyed disk | **Restored.** A remount counts only for the streams that its temporary disk followed or extended. It hid an [open bug](bugs/unused_temporary_disk_needs_operator.md), which keeps an exemption of its own |
| 1ce6966b | Its users stop early in 70% of the seeds | Kept: fewer lost writes are overwritten before the probe. Without the stop, 300 seeds showed no product fault |
| fc1be0e8 | Purged deletes were not probed, and were excused in any shard with a lost range | **Restored.** No replica may serve an older value before the acceptance. Afterwards only a key inside the lost range is excused, as the manual says. Nothing failed |
| 10cb57c1 | No probe at a replica whose map lacks a forced removal | Kept. It covers [a known issue](bugs/w5_survivor_unaware_of_loss.md) that has its own test, and only sessions with no past. Without it, 300 seeds of `VOLUME_FAULTS` had no stale read |
| 3493f09e | `peers_failed_before_catch_up` and `token_covers_stranded_write` are called unavoidable; a window of 1 s | **The label is unproved**, and P3 is not shown for these reads. They stay counted, and [verification](earlier-verification.md#the-simulators-result) includes them in its rate. With 0.7 s, 200 seeds of `OVERLAPPING_OUTAGE` pass, which is too few to lower it |
| 9368c917, 43d78415, 3493f09e | Four avoidable refusals and `snapshot_needs_stranded_write` fail no seed | **They hide misses of P3**, which are [documented](../docs/guarantees.md#known-avoidable-refusals). Not restored: they follow from the design, and would fail `SeedTest` |
| 43e6e5c9 | An aborted attempt is no copy | Kept: no replica may show it. An acknowledged attempt still counts |
| 821c2107 | Outside the outages, four users are judged, within `PromiseScope` | Kept: it added a check. Its exemptions are listed in verification |
| 9127f41f | No check of availability without a quorum | Kept: since 3493f09e it applies only with more than two groups down |
| e269e595 | A write inside a gap need not settle | Kept: it is undecided. The table that such writes fill is [a bug](bugs/gap_writes_fill_table.md) with its own test |
| e269e595 | `AvailabilityTest` accepts a subset of the caps | Kept: a fence lifts the cap. No other node may be capped, and both peers must serve |
| 57adfbf3 | No rollback is expected of a disk copied before its node had a stream | No longer in force. `hasPassedRollback` applies to every old disk |
| bab88d6a | `BlockDamager` spares deferred rows | Kept: the fault destroyed the last copy, outside the scenario's own contract |
| 63cd4c12 | A visible purge is durable in the simulated store | Kept: `TombstonePurger` and `Engine.removeRows` both ingest a table |
| 97c7d7ff | A batch is judged before blocks are dropped | Kept: every batch is still judged, and is no longer blamed for the fault's deletion |
| b0e46ebf | `FrontierTrafficTest` uses one write | Kept: 480 ms is no promise, and the mean under load is bounded |
| 57470d5f, c1ed870f | `bench` warms up, and proves convergence from digests of changes | Kept: the check after the load reads all keys. `UNPROVED` does not fail a run, and the report says so |
| 0eb1447e | The audit exempts a site with no link to a replica, and partitions written around a fault | Kept: it judges more than before. The first hides the documented lack of forwarding, with no group down. The simulator judges the second by key |
| d9c644d2 | Three tests left `MoveTest` | Kept: one is back, and two tested the reverted rule. That a multi-get ends while maps change is tested |
| b1437a65, 0df49f3b | Two scripts drop a message or wait 100 ms | Kept: each makes the script reach its case, and no assertion changed |
| 9dee10c8 | A cap may take 1 s to rise; a coverage key left `SeedTest` | Kept: the first is a precondition, and `DamageTest` asserts the second |
| 94ce13e8 | A dump has 7 or 8 entries | Kept: a follower may not know the decision yet. The count of different keys is still exact |
| a4ffb340 | Voters are judged at the end | Kept: it requires the exact set, and the old order was unsafe |
| dd222650 | Tests of the quarantine left, and only transfers of rows count | Kept: they followed the replaced feature |
| 99a0f2cc | The engine's tests run with the cache off | **Restored for one test.** With the cache on, 2 of 160 failed. One counts requests, and the other showed [a bug](bugs/cache_hits_starve_retries.md), now fixed |
| c092d8ae | `CompactionSpaceTest` left | Kept: its feature left too |
| 56efe8f9, ff6b487c | `findDroppedCopy` exempts a node that was removed as dead | Kept: its rows may be the last copies. The operator and the map must both name it, and `MoveTest` requires the rows |
| 17253bcf, 76cda40b | `ClientPresenceTest` trusts a connected client 1 s after a pause of 4 s, not at once | Kept: at once, the end of its input may be unread, and its write could beat a later one. The test still forbids expiry at both instants |

## Runs with the restored oracle

| `bin/causalkv simulate --scenario` | failed seeds | seeds that had to recover with no operator |
| --- | --- | --- |
| `VOLUME_FAULTS --seeds 200`, before the open bug was exempted | 7 | |
| `VOLUME_FAULTS --first-seed 5000 --seeds 2000`, just before 5bb1cdc9 | 0 | 942 |
| `DISK_LOSSES --first-seed 5000 --seeds 800`, at 5bb1cdc9 | 0 | 320 |

An earlier draft of the oracle ran the 2,500 seeds of `VOLUME_FAULTS` from 2000. Seed 3042 was a false alarm of that draft. Two others failed
checks that had not changed, both after a restart of all nodes with wrong clocks and with replicas still down: 2334 [hides a write](bugs/write_hidden_at_restarted_sole_survivors.md), and 3108 refuses a scan.
The cause of 3108 was not found, and that seed passes at 5bb1cdc9, where its execution may differ.

## Tests that have lost lines since c407f588

Another independent reviewer (a model) read the changes to all 72 files. Those not named here only follow a signature, move a helper or add cases.

| test or oracle | verdict |
| --- | --- |
| `CheckedSiteSession` | **Narrowed.** It decided from the injected faults, but excused any failed read of a shard with a replica down, even with no reboot. Now only `REPLICA_BEHIND`, with a rebooted registrar and a second replica that has been down. Seed 1398 needs that for [its bug](bugs/rebooted_site_refuses_session.md), and so do writes |
| `WriteLedger` | **Restored** as `VersionChecker`. One version on two keys was no longer detected |
| `DiskLosses` | **Restored** for `DISK_LOSSES`, where one destroyed disk beside a remount could excuse an operator, by the product's log. No seed of 500 from 74000000 needed that. `VOLUME_FAULTS` still reads the log, to narrow an excuse that was unconditional |
| `FrontierAdversary` | **Restored** for half of the cold starts. It had stopped passing uncreated shards, which [now count as lost](bugs/rebuilt_hosts_serve_empty_shard.md): 25 of 500 seeds did not recover. With an acceptance that excuses no write, none fails. The other half still asks the nodes which shards exist |
| `LivenessChecker`, `RefusalClassifier` | **Narrowed.** A refused write was excused until any start position that the product chose; now for at most 1 s |
| `ShardLossTest` | **Restored.** The move of all volumes had come to need an operator with no known issue; it is an expected failure now. Wiped disks with intact hosts again meet clocks that are an hour behind |
| `ClientTest` | **Restored.** Nothing showed that the builder's operation limit refuses anything. The test of direct memory has the same fault and requires more |
| `SiteSessionTest` | As strict: the power loss of a whole site has its original assertions, beside the kill. `takeVolumeBackup` is the former `takeBackup` |
| `FenceTest`, `CompoundFaultTest`, `UnloggedCommitTest` | As strict: the originals run at feature level 2, and level 3 is added. There a fenced write may return only at a new position |
| `LossChecker`, `Simulation`, `Workload` | Stricter: purged deletes are probed, and fewer losses excused. One seed in 7 keeps cluster time over a restart, as real nodes do, and 70% of old disks are images, which are harder to detect |
| `SeedTest` | As strict: the old seeds and assertions stay. Its new run of `HIDDEN_ROLLBACK` tolerates any hidden write or refusal, which is wider than [the bug](bugs/write_above_cap_stays_hidden.md) |
| `StreamGapTest`, `DistantHashTest` | As strict: a helper moved |
| `ModelCluster` | As strict: each shard must stay writable, where a mean could hide one |
| `RoutingTest`, `ControlPlaneTest`, `ProtocolNodeTest`, `BackupDirectoryTest`, `LogRecoveryTest`, `RegressionTest` | Kept: each follows an intended change, such as one tick for a map before `UNKNOWN_HOME`, or removes a race of the test |
| b7b50a1e, `AbandonedWriteTest` | As strict. Its delay fell from 600 to 400 ms, but a stall now begins the failure earlier. With the wait for a capped replica disabled, it failed 3 of 3 runs, and its former schedule 2 of 3. With that wait, both passed 3 of 3 |
| ce6a3abc, `ClientPresenceTest` | As strict. Two exact equalities moved from 500 ms before the arrival to the arrival, which is the intended change, and a stronger bound for a write that must win. The schedules and the assertion for a reset connection are unchanged, and one assertion was added. That an abandoned write still loses with the later version rests on `AbandonedWriteTest`, and has [an exception](bugs/large_abandoned_write_at_other_paused_node.md). ad433967 changed no assertion |

[Guarantees](../docs/guarantees.md) had qualified four promises, and presented new shortfalls as limits. The promises have their wording again, and the shortfalls are open bugs in the README.

## Changes since 03c9a3ea

A third independent reviewer (a model) judged these at d5cc63bd.

| test or oracle | verdict |
| --- | --- |
| e6bbb4fc, `AggregatorTest.sendsNoProbeForAPauseOrATakeover` | Kept. It skips the first 3 s, in which 48 nodes send 5,111 probes with and without that commit's product change. The pauses, the takeover and the limit of 0 are unchanged |
| bcab72a2, `w4_version_below_destroyed_dependency` | Kept. The script must show its bug, which now takes a reboot and five sites. Its condition for a violation is unchanged. `ClockAndIdentityTest` requires that a restart without a reboot continues cluster time |
| `del_after_cancel_misses_fields`, whose script waited 3 s before its last read | Kept. That read began with `SESSION RESET`, so it was a new session, not the site's. It has no past, and may miss a `DEL` for about 3 s. A field that survives would still be found after the wait |
| 071742b6, `ChangeStepperTest` and `ModelCluster` | As strict: a new argument whose empty value means what the old reports meant, and one more test |
| 1f6c2d09, `ChangeStepperTest` | As strict. It lost an assertion on a map without its uninformed registrars. An old node now forwards those, and `MapSectionTest` requires that, with a model of the old decoder |
| 071742b6, a7c08279, `TopologyChanger` | As strict. It reports what the product's `NodeReport` does, and no oracle changed |
| `SeedTest`, `HIDDEN_ROLLBACK` | **Narrowed.** It tolerated any hidden write or refusal. Now only a write whose dependencies exceed a cap, and `CONTEXT_EXCEEDS_CAP`, which are [one open bug](bugs/write_above_cap_stays_hidden.md). Its 20 seeds had no violation |
| `MoveTest.finishesMultiGetsAlthoughEveryRoundMeetsANewMap` | **Repaired.** Its delay never applied, because a client's link does not expose the type of a request. It now runs with and without a delay of all requests, and passes. No other fault selects a request type |

### Tests with their fix reverted

| commit | reverted | result |
| --- | --- | --- |
| 6eb02e4d | all of it | Its three tests failed. The message for an unresolved address had no test, and now has one in `SocketsTest` |
| 7617c9d6 | `TokenFile` | Both tests of links failed |
| 7617c9d6 | the exit status of `DATA_LOST` | `ExitStatusTest` failed with the old mapping, but passed with the old `SessionCommand`. No test runs the command on a lost key |
| a7c08279 | the wait for copies; the refusal of single expired rows; the rows below the horizon; the report of damage; the activation of a member that lacks only lost ranges | `LostShardRestoreTest` failed for the first, `RetainedRowSenderTest` for the second, and `ForcedRemovalTest` for the others. [The wider hold](bugs/late_row_stops_returned_writes.md) has no test |

## Changes since d5cc63bd

An independent reviewer (a model) judged these at fe1e2a17.

| test | verdict |
| --- | --- |
| `MissingVolumesTest.acceptsNoLossThatAppearsWhileTheCommandWaits`, before fe1e2a17 | The test was wrong, not the product. It assumed that the shard stays unreadable without its third replica, but two suffice after an acceptance. With that start delayed by 6 s, the command had already ended with status 0 |
| the same, after fe1e2a17 | **Repaired.** It had lost the assertion of exit status 1, and by reading it still raced with the commit of the acceptance. The replica now starts in the second poll, which always runs, because the first returns the state before the declaration. The status comes from the command line's `ErrorReporter`; `AcceptLossCommand` itself is not on the failing path. Without the check for a started member in `LossMembers`, the test fails |
| de0f2c8c, `UnmarkedCopyTest` | Stricter. With the same faults, the expected stale read became a required refusal, and then the newest version |
| `ScriptedCluster`, `SlowLinkWriteTest` | As strict: one helper was added, and one moved with the same request |
| acdfa8a4, `InboundConnectionTest` | Stricter: the three assertions name the inbound direction, and a fourth excludes the outbound one |

## Details: The simulator

The default mix never draws the [scenarios that run on request](../docs/simulator.md#scenarios), and a seed repeats only with the code that ran it. Besides the failures, a run
[counts](../docs/simulator.md#checks) refusals in which a healthy replica held what the session required. Those named `avoidable_refusals` are [known issues](../docs/guarantees.md#known-avoidable-refusals).
The others are unavoidable only in this design, or not provably:

- `peers_failed_before_catch_up` is classified by timing alone, so it may include avoidable refusals.
- `snapshot_needs_stranded_write` could be avoided by keeping overwritten versions for a whole outage.
- `token_covers_stranded_write` could be avoided by tokens that list exactly the session's past.

## Details: What the simulator's oracle exempts

A session's reads are checked against its causal past under every fault, until an operator accepts a loss. The other checks have these exemptions:

| check | does not fail a seed for |
| --- | --- |
| availability and visibility | the 3 s after a fault or heal; more than two groups down, if the rest is no quorum |
| the same, outside the outage scenarios | any time with a slow disk, a link that loses or delays only some messages, two nodes that no relay connects, two live sides, a forged frontier, two lost disks of a shard, or a transfer in tiny chunks; a node that has not rebuilt its disk; `OVERLOADED` and `VERSION_EXPIRED` under lowered limits; visibility while only one group is up; sizes of tokens and tables |
| refused commands of a site's session | writes, and `REPLICA_BEHIND` for a shard with one replica down and another that has been down, while a registrar has rebooted and most are down or have had no chance to recover since, judged by the injected faults ([a known issue](bugs/rebooted_site_refuses_session.md)) |
| settling within 6 s | the time until the replica has the decision, while a node is slow |
| refused reads | [seven causes](../docs/simulator.md), which it counts instead. Four of them are avoidable refusals |
| refusal of a write that no disk holds, to a new session | a replica that does not know yet of a forced removal |
| loss of an acknowledged write | one that no disk held when the operator accepted the loss, if the faults [can have destroyed its shard's copies](lost-shards.md#details-lost-disks); a purged delete only inside a range that every replica lacks |
| refused writes | up to 1 s after the activation of the member that makes a shard writable |
| `DATA_LOST` for a token's limits | a shard in which one member restarted while another had lost its disk, or two rebooted, if a member was an image or a frontier was forged |
| recovery with no operator | such a shard; a forged frontier during a cold start; a forced removal beside a remounted volume; an [unused temporary disk](bugs/unused_temporary_disk_needs_operator.md) beside a lost one, which is an avoidable refusal |
| the last read and write of every session | a seed in which a write was lost for good |
| freeing dropped copies | a node that was removed as dead |
| purging tombstones | a version age above 1 s |
| convergence in 30 s | tiny chunks, which get 180 s; the time before a topology change is complete or a loss is accepted |
| settling in an outage | an undecided write, which includes any inside an open gap |

[The journal](loosened-checks.md) has a verdict on each check that was loosened after a failure.

## Details: Open bugs

Each of these breaks a promise above, which stands. The [known issues](../docs/known-issues.md) list these and the other open bugs.

| promise | bug |
| --- | --- |
| P3 | After a restart of all nodes, a lost shard refuses rewritten keys too. A volume whose [`started` directory](../docs/deployment.md#the-first-start) is lost counts as a lost disk. |
| P3, P4 | If most of a site's registrars, which can be nodes of other sites, are down or have rebooted during an outage, its Redis connections without a token cannot write, or read some of the missing nodes' shards, until those return or are removed. If most are down, they cannot read either. |
| P3, P4 | A session with [more than 32](../docs/protocol.md#while-an-origin-is-down) unreachable dependencies, or with more than its [token](../docs/client.md#tokens) holds, can be refused their whole shards. With 256 that not all live replicas hold, its writes fail until the frontier covers those or they count as unreachable. |
| P3, P4 | Requests are refused in overload, for a scan or multi-get that finds no snapshot in 8 rounds, in a [new shard](../docs/deployment.md#the-first-start) whose replicas have not all started, and for the import of [another user's token](../docs/security.md#tokens) that depends on an unreachable write. [Errors](../docs/errors.md) has the remedies. |
| P6 | Convergence took [37 s](earlier-fault-performance.md#an-outage-of-one-hour) after an outage of one hour. At full scale an estimated [8 minutes](../docs/capacity.md#the-longest-outage-that-converges-in-30-s) of outage use up the 30 s, and nodes that are short of CPU time miss it too. P2 holds meanwhile. |
| refusals end in about 3 s | They have [lasted](earlier-fault-performance.md#power-loss-at-all-sites) for 11 s after a restart of all sites, and for up to 13 s after a heal. |
| wrong clocks refuse no request | If one of two live halves reboots with wrong clocks, the other refuses its sessions with `VERSION_AHEAD` until the heal. |

## Changes since 354e3515

An independent reviewer (a model) judged these at cb9486c9. Changes that are not named only add cases.

| test or oracle | verdict |
| --- | --- |
| 3f4be381, `ElectionAdversary` | Kept. The workload changed: every other member now asks the candidate, which ignores all but its leader. The adversary's draws and the checks are the same, but the seeds have other histories |
| 3f4be381, `ConsensusTest`, `LoggedVoteTest` | As strict: the request for an election comes from the leader. Each use still needs its election, except the one at node 0, which sent 8 `Prepare` messages in a run |
| 9e4dc59d, `ImportedHashTest` | Stricter: an expected failure became the required result. Two scripts send the new provisional header, as the command does |
| `FirstTimeSampleTest` | Stricter: an expected failure became the required result, with 0.5 s in place of 1 s |
| `SessionFilterTest` | Stricter: Undertow lost two exemptions. The new ending joins those at which it drops the application's own cookie |
| `StoreDamageTest` | As strict: the setup moved into a helper |
| 17d7e531, `ScanBoundsTest`, `FeedTest` | As strict. The workload changed: the store cuts pages short again, and only a read that met such a page is repeated |
| 17d7e531, `ImportedHashTest`, `ImportDuringPauseTest`, `KeyDeletionTest`, `KeysFirstTest` | Stricter: each lost a retry or an excuse, or gained an assertion. `ImportDuringPauseTest` waits for the end of a cap before its new read |
| 1bf97f39, `JsonLinesTest`, `ExpiredHashesTest` | As strict: the test of the mask moved with the code that it tests |
| 1ee99270, `BackgroundTasksTest` | **Looser in one case, and kept.** The initial share is measured for 3 s in place of 10, since it then rises. With steps of 30 ms the tolerance is one step (16%) in place of 5%, which no whole number of steps but 6 meets; it runs 7. The other three cases keep 5% |
| a343bb88, `SuspectFilter`, `TransactionCheckerTest` | Stricter: an expected failure became the required result |

### The history checker's versions

Release 0.4.0 left a key out of the causal check if a plain write with an earlier time superseded a result. `RowVersions` keeps it, in the order of its versions, so the check of its reads is as strict as for any key.
The check of the versions' order was not: it missed a write between the timestamp of the superseding put and the time of a result in its past, which 0.4.0 reported if that put was rejected or never read.
`SuspectFilter` now follows the write times too (`findsAWriteBelowASupersededResultInItsPast`).

One gap remains, as in 0.4.0: a transaction passes that writes a key without reading it, below a put that was acknowledged before it began. `TransactionCheckerTest` has an expected failure for it.

### Waits in tests that failed now and then

None hides a product bug at present. Two did.

| test | verdict |
| --- | --- |
| a8771dae, `ForcedRemovalTest` | It hid a false report of unread rows. 2ead80b5 fixed that, and removed the wait |
| ac8fff39, `ControlPlaneTest` | By reading, it hid that a change completed before a wiped voter had the log. d6f5a7a1 fixed that, and made the wait an assertion |
| a8771dae, `OperatorCommandsTest` | Kept: it waits for the fault, since `cluster fault` returns before the nodes have polled its rules |
| 2a88b0b0, `FalseLossTest` | Kept: the waits keep the rollback unexposed until the script needs it, and no assertion changed |
| 2a88b0b0, `ShardLossTest` | Kept: a new session need not see a write at once, and the writer's own read has no wait. In one run without the wait, a new session was not refused |
| 00fb211f, `ClusterSnapshotTest` | Kept: an administrative snapshot holds only logged commits, and promises no more. The counts are unchanged |
| 35044f89, `PendingImportDeletionTest` | As strict: it requires a fence in place of a duration, and since d043dcb8 one from after the kill |
