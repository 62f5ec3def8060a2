# What the simulator found

The first run of the production protocol failed 121 of 2,000 seeds. Three of the faults below gave a wrong answer, lost
data or acknowledged falsely; the others cost availability. Seeds are those of the revision before each fix. `RegressionTest`
has a script for each, unless another test is named. Times in traces are simulated seconds.

## Wrong answers

### A multi-get that was no snapshot (seed 136; 11 of 2,000 seeds)

    10.910 n0 <- Get k/p13/c context=09.177 SNAPSHOT_REPEAT
    10.910 n0 -> w246 (version 09.482) context=10.713 validUntil=09.736
    10.997 s86 multi_get returns w283(delete k/p9/b), w246(put k/p13/c); w283 depends on w266(put k/p13/c @09.997)

The client took each result as correct under its *reply's* context. The node had selected it under the request's, and
then raised the reply to the frontier. Compaction made the same jump in first rounds.

Using the request's context at the client would be correct too, but costs a WAN round for every reply that grows. The
node now repeats the read locally until its result holds under the context that it returns, as scans already did.

### A write acknowledged with one copy, after a split (seed 1126; 2 of the first 1,100 or so seeds)

     9.100 MAP epoch=1: shards 1, 2, 3 split from shard 0
     9.700 MAP epoch=2: n1 LEAVING shard 0, and seals its stream; peers acknowledge position Long.MAX_VALUE
    12.100 MAP epoch=4: n1 drops out of shard 0, and shard 1 changes too
    13.981 n1 logs w251 in shard 1, and acknowledges it at 13.983; no peer has it

When a map replaced a stream writer, its acknowledged position passed to the writers of all *descendant* shards,
including those split off in earlier maps. A replica now records the shard whose streams it continues.

### A transfer joined from two snapshots (seed 19715; 1 of about 37,000 seeds)

    21.150 n0 <- n2 TransferRequest id=479; its first chunks are delayed in the network
    21.958 n0 loses power, and restarts at 22.405
    23.230 n0 <- n2 TransferRequest id=479, repeated; n0 takes a new snapshot and numbers its chunks from 0
    23.236 the old chunks arrive; n2 takes them, and drops the new ones with the same numbers as duplicates
    23.506 n2 adopts the new snapshot's watermarks without the entries of its first chunks
    23.553 n0 commits w978 on n2's status; only n0 has it

With rows in those chunks, a rebuilt replica silently lacks keys: the script loses 2 of 57. Only faults that hold one
message type reached this. A request is now sent once, so an id names at most one snapshot. A lost request costs 1.5 s
instead of 0.5 s; a snapshot id in every chunk would avoid that, for one more field and state on both sides.

Reading the code for the same kind of fault gave one more, which no seed has shown: a transfer that a new map made
obsolete could still have a staged record that clears the shard, after its successor had been requested with the old
watermarks. A transfer is now kept until its staged chunks are applied.

## Lost availability

| Seed | What happened | Cause | Fix |
| --- | --- | --- | --- |
| 65, 121 | A site whose outbound links were cut stayed available, so its clients never rebound and failed for the whole outage. | The quorum counted the sites that an aggregator hears. | A summary lists the sites that its aggregator hears, and only sites that hear each other count. |
| 106 | A new cluster never formed: `liveNodes={0, 4}` after 30 s. | To join, a node had to be at or past the frontier, which live nodes with faster clocks keep just ahead of it. | It may trail by half a timeout. |
| 470 | At a heal, six healthy nodes left the frontier within 80 ms (`other_lag_ms=8400`), and a write stayed hidden for over 3 s. | A paused aggregator relayed its queued summaries as fresh. They listed dead origins as live, and their high sequence numbers displaced those of a restarted aggregator. | Summaries carry an incarnation. A node counts its lag behind an origin from when that origin became live. |
| 384 | A session could never write again: `VERSION_AHEAD by 31535993255 ms`. | A node with no replica has no peer, so it trusted its own clock and gave it to clients. | Such a node samples the clocks of one shard's members (`ClockAndIdentityTest`). |
| 5170 | A multi-get ran out of rounds. | A node that sends but does not receive has a cap that keeps rising. Compaction adopted it in every round, so every round grew the context. | Repeated reads are not compacted. |
| 19645 | A returning replica never caught up, and its shard refused writes. | It chose the peer that was furthest ahead, which sent statuses but received nothing, again after every timeout. | Sources that have failed go last. |
| `RecoveryTest` | A rebuild began again after a 2 s partition. | At the heal another peer was heard a moment before the source. | The source gets a third of a timeout to return. |
| 44180, 53730, 57694 | A returning replica waited for the whole outage on a source whose disk had stalled. | The first form of the previous fix waited for the *chunks* to stop, but such a source still sends empty ones. | The wait counts from when another source is available. |

## False alarms

- A committed write that does not settle for the whole outage: it is above its dead origin's `complete` watermark, and
  stays by design. Only the last second's writes can.
- A replica that never catches up (seed 769): chunks of 100 bytes and a window of 4 moved fewer entries than the users
  wrote. With such parameters the load now ends 10 s after the heal, and convergence may take 180 s.
- Final writes that failed after the recovery (seeds 13721, 106164, 203029): they overflowed a table of 16 KiB, or took
  longer than a timeout of 600 ms over the slowest links. They are now fewer and have the default timeout.
- Refused scans in an outage (seeds 9, 136, 991): the session depends on an entry that only failed nodes hold, and whose
  key has been overwritten. A get is served, because its row is newer than the dot. A scan cannot be, because the dot's 6
  bits of sort key hash may stand for a key that the replica has never seen. This is now counted instead.
- A change that was unfinished after 180 s (`SITE_SESSION` seed 5001097 at 90746f56) was not stuck. It moved 105 shards, one copy at a time, with three maps of 0.6 s for each.
  A map was still being installed every 0.6 s, and only shards 101 to 103 were left. `condition=MAP` is the ordinary wait between two maps. The limit does not grow with the number of shards, and is unchanged.

## How sensitive the seeds are

Rules were removed from the protocol one at a time, and seeds run until three failed, or 2,500 had passed.

| Rule removed | First failed seeds |
| --- | --- |
| the gate shows a version that the context names | 1, 3, 5 |
| the guard honors unmet requirements | 34, 378, 1212 |
| a dot is replaced only once F covers its requirement | 34, 505, 1146 |
| the purge horizon trails by the version age | 37 |
| transferred rows bring the sender's frontier | 241, 590, 946 |
| a reader inherits a row's residual dots | 342, 717, 1212 |
| a collector waits until it has all of its old stream | 805 |
| a collected stream waits for the other streams | 1171, 1568 |
| transfers carry unmet requirements | 1212 |
| a replica below the purge horizon clears its shard | 2208 |
| "not found" adds the purge horizon to the context | none |
| the horizon waits for all replicas | none |
| old rows in a transfer are ignored | none |
| only statuses that echo this incarnation count | none |
| the gate checks the limits of dependencies | none |

Three of the five undetected rules concern purging, so a quarter of the schedules were then stretched threefold and a
version age of 0.6 s was added. Each of the five now has a test that fails when the rule is removed:

| Rule | Test | What the seeds probably lacked |
| --- | --- | --- |
| "not found" adds the purge horizon | `PurgeTest` | a reader of a purged key who then reaches an isolated replica on a disk from before the delete |
| the horizon waits for all replicas | `PurgeTest` | a replica that sends but does not receive. One that is down stops its stream, which holds the others' checkpointed position back without this rule. The test checks the tombstone, since a replica below the horizon would clear its shard and still answer correctly |
| old rows in a transfer are ignored | `PurgeTest` | a source with a row that the receiver has deleted and purged; the test inserts it into a chunk |
| only statuses that echo this incarnation count | `RecoveryTest` | statuses from before a write that reach the node after its restart on an old disk |
| the gate checks the limits of dependencies | `VersionSelectorTest` | nothing: a reader inherits the dependencies, so without the rule it is refused later and never gets a wrong answer |

The first generator could not find a missing requirement in 400 seeds, because a relay closes every gap within a round
trip. Three additions made such faults reachable: dropping a single message type, such as transfer chunks; a motif in
which an origin's last writes miss one replica just before it fails; and reads that prefer recently written keys and
always ask lagging replicas to answer. Even so a rule of this kind shows in about one seed of a thousand, which is why a
few hundred seeds in CI are a smoke test and not the evidence.

## Figures

Seeds 100,000 to 120,999, after the last fix above, ran 50 million operations in 507,000 simulated seconds, with 20,492
disk losses, 195,014 purged tombstones and 25,031 maps. One failed, with the false alarm 106164. A seed takes about
0.11 s of CPU.

Their outages had 3,253,949 judged operations and 458 avoidable refusals: 455 from a stranded entry in the partition,
and 3 from peers that failed before a catch-up. That is 14 in 100,000, above the goal of 1. The workload has few and hot
partitions, an eighth of its reads are scans, and some outages cut off two groups that still reach each other and so go
on committing writes for a second.

`simulate --nodes 1000` (1,008 nodes, seed 0, before the last transfer fixes) had no violation and no avoidable refusal.
Nodes sent a median of 479 messages a second (p99 1,743, maximum 2,815), and tokens had 100 bytes at p50, 196 at p99
and at most 399, with 11 nodes and then both large groups down. It takes about 3 minutes on a busy machine.

Later, seeds 0 to 100,031 had no violation at c3440c1, and seeds 200,000 to 207,999 had none at d8e30e3, which has the
last changes to the clock and the client.

## After the faster catch-up

Seeds 810,000 to 812,999 never ended at 1280f1f. One of them spun in `OutgoingTransfer.fillWindow`, which would have hung
a node's event loop. Rows that are read by key can arrive within the call, and those of a replaced replica were discarded
without ending the loop. It took an acknowledgment between a map change and the next tick, and only cached rows left to
send. A review of that commit had not seen it.

Seed 820013 of `TOPOLOGY_CHANGE` was a fault of the simulator: a node was drained before any map had it, and the
simulator's list of nodes had no room for a gap in the ids.

Seed 3097764 was the one failure among seeds 3,000,000 to 3,099,999 at cadbed0. A node that was paused while it started
took its first cluster time from queued statuses, a second slow. No majority of the wall clocks then agreed within the
tolerance, so it never corrected itself, and a peer never joined the frontier. Queueing cannot make a clock look fast, so
a node now advances to the slowest clock of a majority that is ahead. The same 100,000 seeds had no violation at 275ff4f.
Their outages had 2,551 avoidable refusals in 15.6 million judged operations, all but 6 from a stranded entry.

Seed 4078142 was the one failure among seeds 4,000,000 to 4,099,999, and 982c356 fails it too. A site of two nodes paused. One
other site capped the first node a tick before the second, gave a session that frontier, and was cut off. The survivors
merged both caps at the lower one, 21 ms below the session's limit, so its write stayed hidden until the heal. No answer
was wrong. Raising a cap on demand would need a new message. Instead the timestamp is merged like a cap, so that the
intermediate frontier is never issued. The cost is that F can wait half a timeout longer behind a node that is not live.

With that change the same 100,000 seeds again have one failure, **which is not fixed**: seed 4085541, an avoidable refusal.
A shard had one live replica, whose site was cut off 0.4 s after a second replica had returned. That one lacked the last
append, joined the frontier, and so put the cap 5 ms below the last frontier of the site that was cut off. A session from
there is refused every write until the heal. The merged timestamp takes no part in it; it only shifts the seed's timing.
Both alternatives are worse: a higher cap would make the shard unreadable for most sessions, and accepting the write would
hide it from all others. The guarantees now state the limit, and the oracle is unchanged, so that seed still fails.

## After gaps, fences, damaged ranges and the site session

These features were written at the same time, and each passed a few thousand seeds. Together, at b6ef9db, they failed about 1 seed
in 3,000. Nearly every cause was an interaction of two of them. `TOPOLOGY_CHANGE` found most wrong answers, also those that need
no topology change, so each batch ran it and `DISK_LOSSES` beside the default mix. A seed below belongs to the build before its fix, and
to `--scenario TOPOLOGY_CHANGE` unless another kind is named. `CompoundFaultTest` has a script for each cause, unless another test is
named. Each script was seen to fail without its fix.

### Wrong answers and lost rows

| Seed | Cause | Fix |
| --- | --- | --- |
| 11000180 and four more | A met requirement leaves only its target's committed flag. A restarted origin had that write undecided in its gap, below its own watermark, so a catch-up passed the requirement and skipped the flag. | A transfer lists the committed writes inside the requester's gaps. |
| 10912842 | A multi-get united the limits under which a result was read with those up to which the replica had nothing newer. The first covered a hidden version, and the second its dependencies. | Either set must suffice alone (`ReadValidityTest`). |
| 11127326 | A requirement arrived before the map that activated its target's origin. A replica takes any origin without a stream for a former member, whose writes it holds. | A joining member's dot meets no requirement. |
| 10967521 | All rows of a shard came from a member that had been dropped. No remaining stream had settled anything, so an empty replica was told that it lacked no row. | The other streams inherit a dropped stream's settled bound. |
| 10843097 | An old disk got a map that had dropped a member, and discarded that member's stream before it had all of it. | Such a map proves the old disk, and the replica is rebuilt. |
| 10413548, default mix | An old disk resumed with a gap. The answering peer had the failed member's stream beyond the lost write, so limits that covered the write were served. | A peer passes on what the failed member's last status showed. This narrows the case; see below. |
| 10444584, `REPLICA_FLAPPING` | A repair removes the rows below the source's purge horizon that the source lacks. That source had no purge hold yet, and had not settled an imported row. | The offer says how far the source has settled, and later rows wait (`PurgeHoldTest`). |
| 10814451, `DISK_LOSSES` | Maps changed faster than statuses arrived, so a survivor never counted an empty peer. | A status of any map raises the suspicion. |
| 11081326, `DISK_LOSSES` | A replica with no cluster time suspected a loss only up to its own watermarks, and then served the newer versions that it caught up on. | The suspicion reaches at least the node's start. |
| 11037902 | Registrars that had started after a change did not know the former ones, and formed a majority without their past. | They take over only from known registrars (`SiteSessionTest`). |
| 10143344, `RANDOM_FAULTS`; 10174174, `DISK_LOSSES` | After all nodes had restarted with slow clocks, a wiped registrar's bound on earlier positions was too low, and a cap was above it. | A lost past is replaced only by a frontier without caps (`SiteSessionTest`). |

Three more causes deleted a second copy while a third was damaged or down. Each dropped a retained or undecided write too early: at a
member that was taken for dead (11001141), when a catch-up skipped its row (10544816, `ADVERSARIAL_FRONTIER`), and when the newer
version that had replaced it was in a damaged range (12251855, default mix). A fourth was a seal (11091268, `DISK_LOSSES`, at 3fa9016).
It aborted a fenced write whose only acknowledgment came from a dead member. The sealing replica had the row of a retry, but two joining
members had not copied it yet. A replica that lacks rows now retains aborted writes too.

### Lost availability

| Seed | Cause | Fix |
| --- | --- | --- |
| 10102712, default mix | Chunks of any transfer counted as progress of the others from that peer. A repeating repair so kept a lost catch-up alive for 20 timeouts, and waited for it. | Transfers that were requested later do not count. |
| 10610849, default mix | Damage in one range erased the floors of the deferred rows of another, which then counted as lost. | The two kinds are kept apart. |
| 10752363 | A joining member copied watermarks from the witness of an old disk, and counted as a witness itself. Its peers would send no rows before merging from it, and merge nothing before it had its rows. | Only a member that had not answered counts. |
| 10442325, `REPLICA_FLAPPING` | A node without peers kept sending its time with no proof that it was recent, and the restarted nodes kept waiting for that proof. | They ask it. |
| 12054108, default mix | A refused resubmission was repeated only after two timeouts. | It is repeated after a quarter. |

Anti-entropy also reported three differences that were none: a row that a repair restored during the lookup, a reply to a process with a
newer disk, and a row that a newer unsettled write had superseded.

### False alarms

- The end of a pause runs many tasks in one event, so rows that a fault removed were blamed on a log batch (11103665). The batch is now
  judged before the blocks are dropped.
- The simulated store kept a purge among its unflushed changes (11290990, `DISK_LOSSES`, at 3fa9016). A dropped block exposed the deleted
  row on the disk, the purge hid it from the repair, and a crash then undid the purge. The engine purges only flushed tombstones, by
  ingesting a table, so its purge is durable when it is visible. The simulated store now does the same.
- The replicas were compared while one was repairing a damaged tombstone (10850698). Convergence now waits for repairs.
- Lost writes were probed before a map had marked the removed members as dead, or before the replica had logged the loss (10262202 and
  10986990, `DISK_LOSSES`). Delaying the probe by one failure timeout was less strict, and was undone. The second
  case was real, and [is fixed](lost-shards.md#refusing-without-a-log-record).

### Not fixed

At 3fa9016, 17 of 600,000 seeds failed, and at ca5c0a6 46. The counts are not comparable:
the first run judged availability and visibility during faults only in the outage scenarios.

- **An old disk that nothing reachable exposes** still gives wrong answers in [three cases](restart-gaps.md#what-remains).
- **An old disk with an undecided write** gives a stale read (56097226). The image was taken while a gap was open, and the requirement
  that confirmed the write came later. The node detected the rollback, but its transfer request still covered the write's position, and
  the transfer omitted the row. It then served the older version while both peers were unavailable. A full transfer after a detected rollback
  may fix it; that is untested.
- **An old disk while another replica is down** can leave an origin capped. Writes that depend on it stay hidden (57039780, 57083459, 57084151).
- **A partition during a topology change** can hide a write on the smaller side (57032417, 57066241).
- **Writes are refused as a joining replica becomes active**, while another replica is paused (57007409, 57044547).

The last three name the conditions in the traces; the faulty rules were not identified. The other failures were grouped only by their messages.
Some of either kind may be errors of the oracle.

Of 51,000 seeds of `REPEATED_DAMAGE`, on a build near 63cd4c1, three failed. **47201592 is a stale read:** the frontier passed a delete that only a
capped member had acknowledged, that member died, and the origin rolled back. The build lacked the refusal of limits inside a gap. The seed passes at
ca5c0a6, where its execution may simply differ. In 47011929 and 47101192 the site's session is refused with `ISOLATED` after the recovery, which is not diagnosed.
Since its visibility is judged too, `HIDDEN_ROLLBACK` fails 7 of 400 seeds from 54,200,000 with a hidden write.

### The 45 hidden writes and refusals of ca5c0a6, by cause

Each seed was run again at c407f588 with a dump of every node's frontier and watermarks. A fixed cause has a scripted test. That a seed has
that cause is read from its dump or trace, since a seed does not repeat after a change.

| Cause | Seeds | State |
| --- | --- | --- |
| The dependencies exceed a cap | 56087956, 56152365, 56223101, 56269318, 56340768, 56368340, 56442050, 56449812, 57035167, 57039780, 57067467, 57083459, 57084151 | [open](bugs/write_above_cap_stays_hidden.md) |
| An undecided write is older than a lowered maximum version age | 56168219, 56183933, 57003840, 57096568 | [fixed](bugs/expired_resubmission_hides_write.md) |
| A catch-up makes no progress while maps change | 56087047, 56171352, 56476354, 56487083, 57066241 | [fixed](bugs/catch_up_starves_during_map_changes.md) |
| A node that receives nothing becomes the aggregator | 56169506, 57044664 | [fixed](bugs/aggregator_without_input_stalls_site.md) |
| The client gives up at replicas outside the live set | 56319213, 56416460 | [fixed](bugs/write_fails_at_lagging_replicas.md) |
| The oracle counts a member before its start | 57007409, 57044547 | [fixed](bugs/oracle_counts_member_before_its_start.md) |
| `OVERLOADED` from a table of 16 KiB, which the oracle permits, but the client reports another replica's later `ORIGIN_CAPPED` | 56064380 | no fault of the product |
| Sole survivors restart, hear no peer, get no time, and refuse absent keys | 56167169 | [fixed](bugs/write_hidden_at_restarted_sole_survivors.md) |
| Two replicas that the frontier has passed search for no relay | 56087123, 56424469 | [fixed](bugs/passed_replicas_find_no_relay.md) |
| A shard dot, from an overflow limit lowered to 1 or 4, names a stream with an open gap or an undecided write | 56123151, 56361973, 56389142, 56464204, 57092952 | open: a shard dot names no key, so it may stand for a write inside the gap |
| A read covers an undecided write inside an open gap, which has no second copy that counts | 56159275, 57006070 | open: the replica cannot tell whether it was acknowledged |
| The frontier passed a decision that no survivor has, after a replica restarted or lost its disk | 56315544, 56380388 | open: only a witness's list narrows the refusal to single keys |
| Two returning replicas stay capped by the third, which no relay connects to them and which reports through another shard | 56057175 | open: only the stream of a live origin can be reported as a lag |
| A site has no link to any other aggregator, although it reaches another node of their sites | 57032417 | open: only aggregators relay summaries |
| The only peer with a stream returns for 2 s, while the map changes | 57018745 | probably [the starved catch-up](bugs/catch_up_starves_during_map_changes.md); not confirmed |
| An undecided write is resubmitted 1.3 s after a map has made its shard writable, but over 3 s after the fault | 57033551 | no stall: the oracle counts from the fault |

`AvoidableRefusalTest` has an execution, which is expected to fail, for each of the five open refusals. No fix for them was tried.

Seed 81003864 of `VOLUME_FAULTS` is a refusal after an overlapping outage: both survivors returned just after the third member had failed. The oracle
counts such refusals, but probably missed this one because that member had been removed as dead. The oracle was not changed.

### The 11 failures of 500 `HIDDEN_ROLLBACK` seeds from 92000000

All fail in the same way at 229991db and d5cc63bd.

| Cause | Seeds | State |
| --- | --- | --- |
| A hidden write's dependencies exceed a cap of the replica's frontier | 92000004, 92000038, 92000072, 92000112, 92000223, 92000224, 92000414 | [open](bugs/write_above_cap_stays_hidden.md), with a test |
| Such writes have used their share of a lowered table: `CONTEXT_EXCEEDS_CAP` | 92000455, 92000499 | the same bug |
| Both healthy replicas answer `VERSION_EXPIRED`, with a maximum version age lowered to 1 s or less. The oracle permits that, but the client reports a third replica's `RECOVERING` | 92000033, 92000389 | a refusal from the setting. The oracle was not changed |

### Eight failures among the seeds from 94000000

They failed at fcbce80d, and were traced at fe1e2a17. Seed 94000208 passes there, and was traced at fcbce80d.

| Cause | Seeds | State |
| --- | --- | --- |
| An image's gap starts below the purge horizon, and all replicas mark all rows as missing | `HIDDEN_ROLLBACK` 94000518 | [new, open](bugs/purged_gap_loses_intact_shard.md) |
| A shard dot lies above a closed gap that another shard keeps in the table | `VOLUME_FAULTS` 94000282, 94001241; `HIDDEN_ROLLBACK` 94000208, 94000611 | [new, open](bugs/closed_gap_refuses_shard_dot.md) |
| A site's only node reboots, and another node fails 0.7 s later. The site's session is refused a shard whose fence is incomplete | default mix 94000068 | [open](bugs/rebooted_site_refuses_session.md) |
| Two nodes restart the time a minute ahead, and both are destroyed: `TOKEN_FROM_FUTURE` | `VOLUME_FAULTS` 94000499 | [open](bugs/lost_cluster_time_refuses_token.md) |
| Writes above a cap have used their share of a table of 16 KiB: `CONTEXT_EXCEEDS_CAP` | `HIDDEN_ROLLBACK` 94000570 | [open](bugs/write_above_cap_stays_hidden.md) |

## Disk scenarios at feature level 5

Each scenario ran 2,000 new seeds at each of 0405693c, 30c06d89, 6f7c93d9, 9d97a4c6 and 78dae753, in that order. The refusals and hidden writes are mostly not traced.

| scenario | first seed | refusals | hidden writes | other |
| --- | --- | --- | --- | --- |
| `DISK_LOSSES` | 301000000 | 9 | 2 | a lost write that was an error of the oracle; unbounded state, fixed |
| `VOLUME_FAULTS` | 302000000 | 18 | 1 | a destroyed copy and unbounded state, both fixed |
| `HIDDEN_ROLLBACK` | 303000000 | 42 | 154 | a [stale read](bugs/fenced_requirement_lost_with_image.md), fixed |
| `REPEATED_DAMAGE` | 304000000 | 6 | 1 | |

## 40,000 seeds of the disk scenarios

The target was 20,000 new seeds of each. A seed took 0.65 to 0.8 s of CPU time on a loaded machine, and its profile is flat: no method has over 4% of the samples.
Each cell is seeds, and in parentheses failures. The seeds start at 4110000000, 4120000000, 4130000000 and 4140000000.

| code | `DISK_LOSSES` | `VOLUME_FAULTS` | `HIDDEN_ROLLBACK` | `REPEATED_DAMAGE` |
| --- | --- | --- | --- | --- |
| 3a920b6f | 2,000 (2) | 2,000 (4) | | |
| 3ac0b304 with the purge rule and the merge's wait of 2ead80b5 | | | 2,000 (29) | 2,000 (0) |
| 2ead80b5 | 6,000 (4) | 4,000 (7) | 4,000 (51) | 4,000 (3) |
| d043dcb8 with the fix of a0df8fac | 2,000 (3) | 4,000 (8) | 4,000 (92) | 2,000 (2) |
| c36da610 | 2,000 (1) | | | |

| failures | kind | what is known |
| --- | --- | --- |
| 116 | `NOT_VISIBLE`, all with `exceedsCap=true` | [The known issue](bugs/write_above_cap_stays_hidden.md), by that flag |
| 27 | `CONTEXT_EXCEEDS_CAP` | The same issue's limit on hidden writes (inferred) |
| 15 | `DATA_LOST` without a loss | [Five were traced](bugs/l2_image_and_wipe.md#refusals-without-a-loss) |
| 42 | other refusals, mostly `REPLICA_BEHIND` | Three that were read had five or more faults, and a node that was still down. Two backups found no cut in time, and one iteration with pages of one item outlasted the scenario's wait |
| 3 | `NO_CONVERGENCE` | 4130000014 has [three forks](bugs/fork_of_other_shard_blocks_offer.md#a-shard-with-two-forks) after an image with clocks behind, which wait for `accept-loss`. 4130018134 is [a wait for deferred rows](damaged-ranges.md#deferred-rows-of-different-origins). 4110000179 is [a range that an undecided write made count as lost](bugs/undecided_write_loses_damaged_range.md) |
| 1 | `COPY_DESTROYED` | [Fixed](damaged-ranges.md#an-old-disk-and-a-dropped-origin) |
| 1 | `LOST_WRITE`, 4110000166 | The oracle did not know merges of expired puts; fixed in af899f01 |
| 1 | `VERSION_ORDER`, 4110016936 | Both hosts that knew the time of an indeterminate write were removed, and the third had restarted with its clock behind. The guarantees state this limit |

Two further ranges were stopped early and are not counted. One had an `INCONSISTENT_BACKUP` (`VOLUME_FAULTS` 4120007649 at c36da610), which is a gap in the oracle. A range read had observed an indeterminate delete as a missing key, and an operator later accepted its loss.
`ReadChecker.addImpliedDelete` does not mark such a delete as read, so it was not excused. The seed passes if a sole candidate is marked; that change is not committed.

The failures of `HIDDEN_ROLLBACK` rose from 27 to 46 in 2,000. Commit 1aed9fdd already has 49. By inference, forwarding lets more sessions read on the other side of a partition.
With the shared caps of cf9a44f4 applied to any number of origins, 1,500 seeds of that scenario and 500 of `VOLUME_FAULTS` had no stale read.

## Failed seeds that were traced later

| seed | commit | cause |
| --- | --- | --- |
| 47300267 and 47300802 of the default mix, `TRANSACTIONS` 47100179 | 7e075064, 4995a56f | The refusal follows images or a forged frontier, which the oracle accepts. The feed's consumer kept its refused session, because a feed now reports `DATA_LOST` for one shard instead of failing. Each passes there with that change of `FeedUsers` alone |
| 47300389 of the default mix | 7e075064 | A forged frontier passed a killed node, so its start counted as a reboot beside a second one. The tokens had limits inside its skipped range, as after an image. The oracle counts such a start as a reboot since 9f2f89e3 |
| `VOLUME_FAULTS` 51000310 | 90746f56 | [`DATA_LOST` without a loss](bugs/l2_image_and_wipe.md#refusals-without-a-loss): a fence had raised the frontier, and its members had lost or remounted their disks since (inferred) |
| `VOLUME_FAULTS` 51000534 | 90746f56 | The same error. A token had a write from just after a restart of time, in an operand with the earlier clock epoch (inferred) |
| `REPEATED_DAMAGE` 47201592, 47011929 and 47101192; `VOLUME_FAULTS` 3108 | builds that were never committed | They pass at the nearest commits, 63cd4c12 and the parent of 5bb1cdc9, so they cannot be traced. The execution that was recorded for the first is refused since d812a7ae |

## Two sweeps of all scenarios

The target was 20,000 new seeds of the final protocol, and was not reached. Half of each sweep starts at its first seed, and half 1,000,000,000 above that. Each cell is seeds, and in parentheses failures.

| scenario | 354e3515, from 700000 | 1bf97f39, from 800000 |
| --- | --- | --- |
| `ADVERSARIAL_FRONTIER` | 306 (1) | 139 (0) |
| `AGED_CLUSTER` | 16 (0) | 7 (0) |
| `DEAD_NODES` | 306 (1) | 139 (0) |
| `DISK_LOSSES` | 306 (0) | 139 (1) |
| `HIDDEN_ROLLBACK` | 306 (7) | 139 (3) |
| `INTERRUPTED_SURVIVORS` | 153 (0) | 70 (0) |
| `LARGE_CLUSTER` | 16 (0) | 7 (0) |
| `LONG_OUTAGE` | 614 (3) | 279 (4) |
| `OVERLAPPING_OUTAGE` | 153 (0) | 70 (0) |
| `PARTIAL_PARTITION` | 153 (0) | 70 (0) |
| `RANDOM_FAULTS` | 1,225 (0) | 556 (0) |
| `REPEATED_DAMAGE` | 306 (0) | 139 (0) |
| `REPLICA_FLAPPING` | 612 (1) | 278 (0) |
| `RESTORES` | 1,228 (2) | 558 (2) |
| `ROLLING_OUTAGE` | 153 (1) | 70 (0) |
| `ROUTINE_FAILURES` | 31 (1) | 14 (4) |
| `SHARD_OUTAGE` | 153 (1) | 70 (0) |
| `SIMULTANEOUS_OUTAGE` | 153 (1) | 70 (0) |
| `SITE_SESSION` | 305 (0) | 139 (0) |
| `SLOW_NODES` | 306 (16) | 139 (1) |
| `STAGGERED_OUTAGE` | 153 (1) | 70 (0) |
| `TOPOLOGY_CHANGE` | 306 (0) | 139 (0) |
| `TRANSACTIONS` | 2,455 (1) | 1,119 (0) |
| `VOLUME_FAULTS` | 306 (0) | 139 (1) |
| all | 10,021 (37) | 4,559 (16) |

`RaceSeedTest` and `HashSeedTest` passed 1,280 and 1,278 new seeds at a55be2e8, and 1,555 each at 1bf97f39.
These seeds were traced, including some from other ranges. The other failures are refusals and hidden writes that were judged only by their messages.

| seed | cause |
| --- | --- |
| `TRANSACTIONS` 700464, `NOT_LINEARIZABLE` | A false alarm, which remains. The oracle counted a result in the log batch that was in flight at a crash, on a disk that the same fault replaced. No node applied or sent it, and its client got no definite answer |
| `STAGGERED_OUTAGE` 1000700042 | A backup held settling as its nodes were cut off. That may last 10 s, and the oracle allows 6 s |
| `ROUTINE_FAILURES` 1000800000 | A distant read of 45 items took 11 s and outlasted the scenario's wait, probably in pages of one item |
| `RESTORES` 800155, 800211 | [Repeated damage after a cancelled restore](bugs/repeated_damage_returns_restored_row.md) |
| `RESTORES` 1000700269, 700454 (inferred), and 101 at ead29a31 | [Damage at the end of a restore](bugs/restore_end_beside_damage_reports_loss.md) |
| `LONG_OUTAGE` 40024, 40126, 700067 | [Plain writes starve a transaction](bugs/plain_writes_starve_transaction.md). Three of the 14 `ROUTINE_FAILURES` seeds of the second sweep have the same message |
| `LONG_OUTAGE` 800021 | [An extension is refused](bugs/four_sites_refuse_extension.md) beside mostly silent sites. The oracle accepts that only beside entirely silent ones |
| `LONG_OUTAGE` 700079 | [No arbiters for a readmission](bugs/excluded_node_needs_arbiters.md) |
| `ROLLING_OUTAGE` 700007 | [An unfinished extension](bugs/unfinished_extension_refuses_expired_keys.md) |
| `DEAD_NODES` 115 | A shard dot above an open gap (`AvoidableRefusalTest`) |
| `ADVERSARIAL_FRONTIER` 700008 at 354e3515 | By the statuses, a cycle: a paused node waited for its peer's gap to close, and that peer for the paused stream to reach a forged frontier. 84 scripted runs without a forgery did not reproduce it |

## Details: A run

1. The nodes start with empty disks and form a cluster.
2. Users get, scan, multi-get, put, delete and batch. They move between sites with only a token, merge each other's
   tokens, and sometimes share a session. In a third of the seeds, six more use one [site's session](../docs/site-session.md).
   Meanwhile the faults begin and end. Even seeds also run imports
   at old versions, except in outages and with small chunks.
3. The load continues until every node is available and no cap remains.
4. The load stops and the replicas are compared. Then every session must be able to read and write, unless a write is [lost for good](lost-shards.md#details-lost-disks).

## Details: Checks

The oracle keeps each session's true causal past, as the newest write of each key, from what the session was actually
shown. It never reads a token. It also sees every record that reaches a disk.

| Violation | Meaning |
| --- | --- |
| `STALE_READ` | A result, or a "not found", is older than the causal past, or the results of a scan or multi-get are not one snapshot. |
| `NOT_LINEARIZABLE` | A transaction missed an acknowledged write or overwrote one that it had not read, or a decrement was lost or counted twice. |
| `FEED_GAP` | A cursor has passed a write without it or a newer version, or a mirror differs from the converged replicas. From seed 20,000 on, half of the runs have consumers of a change feed, and the others listings and descending scans. |
| `INCONSISTENT_BACKUP` | A backup is not one causal snapshot, or lacks an acknowledged write without naming a down node. Seeds from 1,000,000,000 take incremental backups throughout. |
| `VERSION_ORDER` | A version is not above its causal past and the session's indeterminate writes. |
| `CORRUPT_DATA` | A reply or a disk holds something that no client wrote. |
| `NOT_DURABLE` | A write was acknowledged before two members at independent sites had logged it. A member that an agreed map has dropped does not count. |
| `COPY_DESTROYED` | A map, a log record or a restart removed a copy, and left an acknowledged write or a newer version of its key in fewer than two groups. |
| `REJECTED_WRITE_STORED` | A disk holds a write that was reported as rejected. |
| `LOST_WRITE` | The replicas converged on less than a write that was acknowledged or read, or a tombstone was purged before an older write settled. |
| `NO_CONVERGENCE` | The cluster has not recovered, or replicas differ, 30 s after the heal; a change is unfinished after 180 s; or anti-entropy had to repair a row. |
| `UNAVAILABLE` | From 3 s after a fault or heal, a request failed although healthy replicas could serve it. |
| `NOT_VISIBLE` | An acknowledged write is hidden for 3 s at a healthy replica that can decide it. |
| `UNBOUNDED_STATE` | In an outage, a token exceeds 4 KiB or a decided write does not settle; or tombstones or dropped copies outlive the heal. |
| `EXCEPTION` | The code under test threw, or broke the contract of a host interface. |

Availability and visibility are judged in every scenario. Outside the outage scenarios, four further users, whose clients rebind, are judged whenever
the promises cover the active faults (`PromiseScope`), and until a second after the transition that follows the heal. The 3 s scale with the failure timeout.
A member that a topology change has activated counts for writes from the start position of its stream, about a second later.

A transaction must succeed while at most one member of its shard is down. `transaction.refusals` counts the exceptions: a changed shard, an unfinished import or register copy, lowered limits, an image's lost period, and survivors that all lag the frontier.

Seven causes of read refusals are counted, next to `outage.judged_operations`, and do not fail a seed. Only this classification reads tokens.

| Counter under `outage.` | Cause |
| --- | --- |
| `unavoidable_refusals.token_covers_stranded_write` | The token covers a version of the key that no healthy replica holds. |
| `unavoidable_refusals.snapshot_needs_stranded_write` | One result of a scan or multi-get has such a version of another of its keys in its true causal past. |
| `unavoidable_refusals.peers_failed_before_catch_up` | Each healthy replica returned less than 1 s before a peer failed. |
| `avoidable_refusals.snapshot_covers_stranded_write` | The token covers such a version once it includes the other results, although none of them depends on it. |
| `avoidable_refusals.frontier_covers_stranded_write` | Only the replica's frontier covers such a version. The replica has no version of the key, and does not answer "not found". |
| `avoidable_refusals.stranded_write_in_partition` | The unreachable write is to a key outside the scan, which the replica has never seen. |
| `avoidable_refusals.undecided_write_at_sole_survivor` | The only healthy replica restarted with an undecided write of the key, and the token's limits cover that write. |

`OracleSensitivityTest` removes the guard, dependency inheritance, decisions, requirements and seven other rules by
rewriting messages in the network, and expects the matching violation.

## Details: Scenarios

A seed draws its kind by weight. The kinds on request run only with `--scenario`.

| Kind | Weight | Faults |
| --- | --- | --- |
| `DISK_LOSSES` | 6 | Random faults while two or more members of a shard, or all nodes, lack their disks. These are remounted, wiped or removed by force. A write that no disk holds must be refused, and all others must return. |
| `RANDOM_FAULTS` | 29 | Up to 14 of any type, on nodes, groups, half of the sites or all of them. |
| `REPLICA_FLAPPING` | 22 | Up to 29 link faults, restarts and disk losses among the replicas of one shard. |
| `ADVERSARIAL_FRONTIER` | 18 | Random faults while frontiers are raised to arbitrary limits. In half of the cold starts these may pass a shard that does not exist yet, which then counts as lost; the operator accepts that, and no write is excused. |
| `TOPOLOGY_CHANGE` | 10 | Random faults while up to three changes add, remove or replace nodes, drain a site, or change a keyspace or a group. |
| `SIMULTANEOUS_OUTAGE`, `STAGGERED_OUTAGE`, `ROLLING_OUTAGE` | 4, 4, 3 | Two groups at a time are crashed, paused, stalled or cut off, also one way. |
| `SHARD_OUTAGE` | 4 | The sites of all replicas of one shard go down. |
| `OVERLAPPING_OUTAGE` | 5 | One group returns up to 2 s before two others fail. |
| `INTERRUPTED_SURVIVORS` | 5 | One node or two groups stay down while some or all other nodes pause or restart. |
| `PARTIAL_PARTITION` | 5 | Links between sites fail, also one way. One relay still connects any two nodes, so every request must succeed. |
| `TRANSACTIONS` | on request | Transactions during forced elections, reboots, lost disks, splits and moves. From seed 10,000, four in eleven seeds of every other kind run transactions too |
| `DEAD_NODES` | on request | Nodes die, pause or are cut off while groups reboot. They are replaced with no operator, and return during or after that |
| `SLOW_NODES` | on request | One or two nodes have a disk that takes up to 1.5 s, or links of 0.5 to 8 kB/s, and count as down. Another may be dead, and up to two groups reboot. About 2% of the seeds [fail](bugs/slow_links_delay_frontier.md). |
| `SITE_SESSION` | on request | Four of five users have no token. Their site's registrars restart, lose or roll back their records, are cut off and are replaced, while writes are stranded |
| `VOLUME_FAULTS` | on request | Two members of a shard take writes while the others are down, some without their volumes. They are then remounted, wiped or removed by force. All nodes may restart, once or twice, with clocks up to an hour wrong. |
| `HIDDEN_ROLLBACK` | on request | A node returns with an old disk while all nodes that followed its stream are down. Half of the seeds cap the member that acknowledged, and some restart all other nodes. |
| `LONG_OUTAGE` | on request | One member is down until the others exclude it. They reboot or get images, also after it has returned to one of them in a partition. It has transactions |
| `REPEATED_DAMAGE` | on request | Rounds of damaged blocks, logs and checkpoints and of lost or old disks, while replicas catch up, imports run and the topology changes. |
| `AGED_CLUSTER` | on request | Ids after as many replacements as nodes, 2% of the nodes dead, a restart every 10 s and a pause every second; then both large groups fail, and all nodes restart. |
| `ROUTINE_FAILURES` | on request | On the 12 reference sites, 1% of the nodes are dead and half as many slow; both large groups reboot, and return a minute apart. It always has transactions, users without a token, a feed and backups. |
| `LARGE_CLUSTER` | on request | On the 12 reference sites, 1% of the nodes go down, and later both large groups. |

Outside the outages, protocol events also trigger faults (`FaultTrigger`): a split, each change of a member's role, a
seal, a drop, and the rows and the end of a transfer. Some members of that shard then fail, often all but two, and one
may lose its disk.

Most seeds have 3 to 9 sites with overlapping groups and 1 to 3 nodes each; about 1% use the 12 reference sites. The
outages use the default parameters. The other kinds draw small ones: a version age of 0.6 s, a table of as little as 16 KiB, chunks
of one row. Small chunks cannot keep up with the users, so with them the load ends 10 s after the heal and convergence
may take 180 s.

| Layer | Behavior |
| --- | --- |
| network | Links throttle, lose, delay or hold messages, in one or both directions, of all types or of one. Only messages of one lane stay in order. A client connection that loses a message goes silent. In 15% of the seeds everything passes through the codecs. |
| process | Kill, power loss, graceful shutdown, pause. |
| log | A crash keeps any prefix of the batch in flight. The disk can be slow, stalled, wiped, or replaced by an old copy. Records of the log and of its checkpoint can be damaged. |
| store | A crash keeps any subset of the unflushed changes. It misses its cache, delays reads, shortens pages, purges at random times and reports that it is full. Blocks rot on many nodes at once, and may expose older or deleted rows. In two thirds of the seeds it sends range files, which in half of those may fail. |
| clock | Offsets of up to 100 ms everywhere; steps of 0.5 s to a year on one node and, in a quarter of all seeds, on any number of groups. |

Except for `DISK_LOSSES` and `VOLUME_FAULTS`, scenarios stay within the guarantees: a shard loses a second disk only after the first has been rebuilt. An old disk is an image of the whole machine in 70% of the cases, a quarter of them restored without a reboot, and otherwise a copy of the volume. It
can be from any time, and no reachable peer need be able to expose it.

The simulator does not cover sockets, files, RocksDB, consensus on maps, or limits of CPU time.

## Details: Known avoidable refusals

These are [open bugs](../docs/known-issues.md) too: they fall short of P3 or P4, and another design could avoid them. None gives a wrong answer.

- **No forwarding for clients.** If the links from a client's site to all replicas of a key fail, the client is refused that key, even if
  another site reaches both. Nodes relay only each other's messages. A client that rebinds to another site is served.
- With two replicas of a key down, Redis `DEL` is refused while an import of fields into its keyspace, or a restore, is unfinished. If they failed
  before it began, `imports cancel` ends that, except across a partition. If a replica failed during it, `DEL` is refused until that one is [fenced](../docs/frontier.md#fences), has returned or is removed.
  It is also refused while the newest write of one of its fields is unreachable.
- A replica that knows of a write that it lacks does not answer "not found" for that key, even to a session that does not depend on the write.
- A scan can be refused for an unreachable write outside its range, if that write created its item or the item is not among the partition's first
  10,000, or fewer if values are large.
- A read is refused if the token's limits, or the other results of a scan or multi-get, cover an unreachable write of its key, although the session does not depend on that write.

[The simulator](../docs/verification.md#the-simulator) counts the refused reads by cause.
