# One merge for lost shards

## The problem

Four mechanisms brought data back to a lost shard. A removed node wrote its rows as a client, a restore imported a backup at raised
versions, an acceptance made the replicas copy each other's damaged ranges, and a returned volume made its peers copy the shard.
Each saw only some of the copies, and four executions on node processes lost a write or undid a delete:

| Case | Cause |
| --- | --- |
| [returned_volume_finds_no_writable_shard](bugs/returned_volume_finds_no_writable_shard.md) | Writes need a writable shard |
| [interrupted_restore_overrides_volume](bugs/interrupted_restore_overrides_volume.md) | A raised version beats a newer one |
| [old_volume_undoes_purged_delete](bugs/old_volume_undoes_purged_delete.md) | The copy between replicas took the union of their rows |
| [removed_node_undoes_delete_before_backup](bugs/removed_node_undoes_delete_before_backup.md) | The removed node did not see the backup, which had no tombstones |

`ShardMerge` replaces them. The command reads all sources in key order, and `KeyMerge` decides each key. The simulator's operator runs the same classes.

## What proves a delete

A source proves one if it has no row for the key, has that range intact, has a purge horizon at or above the version, and has settled the row's position.
An exhaustive model of one key rejected the alternatives, and `KeyMergeTest` now runs such a model against the production function.

| Variant | Failing execution |
| --- | --- |
| A backup's cut as its horizon | A put gets version 5, the cut is 6, and the put commits at 7. It is dropped |
| A damaged range proves a delete | The key's block is damaged at A, so B's only copy is dropped |
| Versions are raised above the horizon | The restored value beats the newer one of a returning volume |
| A range is complete before the acceptance | After an interruption, that member proves deletes of a returning volume's rows |
| The version alone, without the position (by reading) | An import writes old timestamps after a source's horizon has passed them |

Damage that a source finds while it is read voids its proofs. The pass then sends nothing more, reads to the end so that it finds all damage, and starts again.
Going on without that source's proofs would fill it with the deleted rows, and destroy the evidence.

## An outdated source

If a range is damaged at every member, and a removed node is older than their purge horizon, no copy shows which of its keys were deleted since (`DamageTest` runs both executions).
Taking its rows, as the first version did, undoes deletes. Skipping them, as 448517e1 did, gives up last copies. The merge now stops, and the operator chooses.
Damage can also expose a member's own uncompacted row below a lost tombstone. That equals a row that was never deleted, and stays.

## A tombstone instead of a removal

The first design removed a deleted row from the members that had it. By reading, a removal does not commute with the members' own work: a transfer in flight,
an unsettled entry of an old volume or a replay of the log stores the row again. The merge therefore sends a tombstone whose version is the successor of the
deleted one. That is true knowledge, since some delete at or above it exists, and it makes the whole fill monotonic.

## The acceptance and the fence

| Option | Why not, or why |
| --- | --- |
| Commit through the control plane | Most voters may have lost their state with the same disks |
| Commit without a prepare step | The command dies after A commits. B and C are fenced, with the only copies of a new write |
| A generation number, a new log record and a field in the host record | They need feature level 5, and a cluster with a lost shard may be unable to upgrade. A generation also starts again at 0 if all disks are lost |
| **The time of the acceptance identifies it, and `filledThrough` is the prepare record** | Chosen. It takes the place of the list of acceptances in the encoding, so it works at level 4 |

Preparing makes the disk the primary in the host record. Two volumes from before an acceptance then count as rolled back, and acknowledge nothing while
the member that knows of it is down. A prepared replica also keeps its suspicion when volumes return, because it may have the rows of undecided writes.

At level 4 a node of commit 448517e1 can accept a loss while members are down. The fence there stops only a disk that the host record shows as returning.

Every member must now answer. Before, a member that was down learned of the acceptance later, and then offered its rows.

## What the tests found

| Found by | Mistake | Fix |
| --- | --- | --- |
| `KeyMergeTest` | An interrupted merge gave the proving member the tombstone of an old version. It then had a row, and proved nothing against a newer deleted version | Only a value voids a proof |
| `ShardMergeTest` | A replica dated a member's death when it was initialized, which is after the acceptance, and so recorded a new loss | It dates the death at once |
| `DISK_LOSSES`, 1 of 250 seeds | A gone host could be neither merged nor removed while the other members were wiped | `--force` removes it. It stays a dead member until the shard has data |
| `VOLUME_FAULTS` 302003264 | A joining member copied a write from a returned volume, and dropped it when it adopted the sealed stream | Every replica retains the undecided writes of a recorded loss |
| `DISK_LOSSES` 301003610 | A removed node that started as a source published a gap that nobody closed, so later tombstones were never purged | The gaps of a dropped dead node are closed at any time |
| `RemovedNodeRangeTest`, intermittently | A new map or further damage restarted the repair, which forgot its lost ranges, so `accept-loss` found no lost shard | A range stays lost until a peer offers it |
| Reading | A removed node with an empty directory counted as read, so old sessions were served | It needs a retained position |

`ShardMergeTest` fails if the proofs, the prepare record, the primary disk or the fence is taken out. No seed has produced a merge tombstone yet:
only scripts reach an old volume beside a purged delete. On node processes at level 4, a merge filled 150,007 keys from a backup of commit 448517e1
and a salvaged volume, and a node of that commit then ran on the result.

## What changed for scripts

- A removed node logs no `lost_writes_returned`, and returns nothing by itself. `force_removed_volume_is_erased` waits for that, and so reports a
  reproduction. It must pass `--source`, as must the scripts of the first and the last case above.
- A session from before an acceptance gets `DATA_LOST`, so the scripts of the last two cases must read in a new one.
- `l4_leaving_member_seal` gives no verdict: its member never becomes `LEAVING`. By reading, the script's link faults now also stop the control plane, whose polling they did not affect before.
- A volume that returns after an acceptance always stops its node, whatever its clocks were.
- `accept-loss` fails while a member is down, and a restore no longer fails when the members' own copy stalls.
- `large_store_faults second_disk_loss` assumes that a rebuild takes over 35 s, which one by range files may not.

At 4f2c65f0, or for 47 of them at d043dcb8 with the fix of a0df8fac, 96 of the 101 reproductions and 17 of the 20 cases on node processes pass. The others expect what has changed by design, or are known:

| script | cause |
| --- | --- |
| `force_removed_volume_is_erased`, `l4_leaving_member_seal` | See above |
| `w5_survivor_unaware_of_loss` | The fault model permits that read |
| `w6b_removed_node_serves_site_session` | Its setup is refused until `topology confirm-stopped` |
| `never_started_host_blocks_cluster` | A known issue |
| `large_store_faults second_disk_loss` | See above. It passes with delays of 12 and 3 s in place of 25 and 10 s |
| `single_volume_pods read_only ephemeral` | Those layouts are refused. The supported one needs `--single-volume` and `cluster create` |
| `slow_reader_without_epoll` | A node refuses to start without epoll |

Ten of the 96 pass only after their hello offers wire version 3. One of those, `catch_up_under_load`, showed that a rename had changed a field of a node's diagnostics, and passes from 552387ba on.
The 18 reproductions of disks and images had the same results again at 31d65297.
A script that emulates a reboot must touch the batch counter as well as delete its copy in `/dev/shm`; `promise_overtakes_published_gap` passes either way.

## Results of transactions

About 1% of the seeds of the disk scenarios lost an acknowledged result. It keeps the timestamp of its base, so it can be below any purge horizon, and a source's missing row counted as a purged delete.
The second condition, a position that the source has settled, was the wrong guess: the streams of a lost shard pass writes that no member has, and so do those of a replica with deferred rows, which showed the same loss in a repair.

A missing row now proves a delete only up to the revision `purgeHorizon + maxVersionAge`, which every replica had settled. Comparing the revision with the horizon itself would let an old disk keep a result whose concurrent delete was purged.

That remained possible if the result was more than the maximum version age later than the delete, which its origin had logged and not sent, and the horizon stopped between the two.
The hold of an import stops it anywhere, and `ResultVersionTest.keepsADeleteAgainstAnOldDiskWithAMuchLaterResult` then read the deleted value at the node with the old disk.
The first two scripts did not: an isolated origin aborts its delete, and after a crash its peers resubmit the delete at a later position, so only the origin purges it.

| Option | Why not, or why |
| --- | --- |
| Store the highest revision beside the horizon (on paper) | Exact, but changes a log record, the status, offers and transfers |
| Advance the horizon only from samples with a small lag (on paper) | A hold still stops it at any position |
| Purge once `purgeHorizon + maxVersionAge` has reached the time at which all replicas had decided the tombstone (on paper) | No delay, but a removed node's proof, a remount and the check for outdated sources compare with the horizon itself |
| **Purge once the horizon itself has reached that time** (`ResubmissionBarrier.advancePurgeLimit`) | Chosen. No format changes, and a purged tombstone supersedes only versions whose write time is below the horizon |

An oracle check of that invariant failed none of 200 `TRANSACTIONS` seeds, with or without the rule, and was not kept: only the script reaches the case.
By reading, a purge is later by the lag of the streams and one sampling interval of 1 s. The samples are in memory, so after a restart a node purges nothing for the maximum version age, or until a hold ends.

`DISK_LOSSES` 650001048 failed in the oracle, which accepted a merge's tombstone only after a purged delete. That put had expired 1.2 s below the purge horizon, so no write was lost. The oracle now also accepts it after the purge of an expired put.

## A source that has just started

A removed node reports that it has all its acknowledged writes only once it has the map that removes it. A merge that ran earlier counted it as unread, and so refused all older sessions for good.
The merge now waits for that map, and fails after a minute. Going on after the timeout would turn a network fault into an accepted loss. A salvaged volume receives no map, says so in its state, and is not awaited.
