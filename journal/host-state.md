# What a node knows of its own past

## A cluster that is created again

With the state directory on the data volume, three empty volumes created an empty cluster with the old id, and the writer read "not found".

| option | result |
| --- | --- |
| a new cluster id at each creation | Not built: the id is in the map file, the storage's identity and every handshake, all before a creation |
| treat the creation as an accepted loss | Not built: a session that starts while one host is late would be refused that shard for good |
| refuse a token whose limit for the node precedes the node's first stream | A writer's token can be one dot with no limit, and any other node would compact that dot away |
| **spread the earliest creation to all nodes** | `ClusterCreation`, with no change to tokens |

A token is refused if all its positions are below the creation's time origin, or its stamp is over 3 s below that. The stamp covers wall clocks that were behind.
Only a node that creates a shard proposes a creation. A rebuilt host is `NEW` too, and would otherwise invalidate the tokens of a cluster that has no such record.

Sessions without a token have no evidence. So a state directory inside the data directory turns `auto_create` off. The request is a command, `cluster create`, because
a start option would stay in a container's specification, and would apply again after the next loss.

Not covered: below feature level 5 the creation stays in its creators' memory. With clocks so far behind that the creation precedes the old cluster's last full restart, old tokens pass.

## A diverged copy of a volume

Copy A has frames beyond the batch counter, an older copy B then applies other frames with those numbers, and A returns. Its log is long enough, so it was trusted.
With the second holder wiped, the writer read the older value (`OldVolumeTest.refusesWriteThatADivergedCopyWithALongerLogLacks`).
In earlier runs of that script, one of the detectors that rely on peers reported the rollback after the start had accepted the copy; which one was not traced.

The counter now has a chained digest of the frames' checksums, and the checkpoint's header the digest at its position. Both are appended where 448517e1 does not read,
so they need no feature level. The counter's extension has a length and its own checksum, and leaves nearly 4 KB of the block for later fields.

## A container's restart

A new `/dev/shm` counted as a reboot, so beside a dead node the site refused Redis commands without a token.

| evidence | why it fails |
| --- | --- |
| the boot id, or a record of a clean stop | A snapshot of the state directory has both |
| and the counter's inode and change time | A snapshot of the block device keeps both |
| the mount id | Each container has a new one |
| **boot id, inode, change time, path, and the inode of `/sys/fs/TYPE/DEVICE`** | Chosen (`WriteStamp`). That directory is new for each mount of ext4 or XFS, and the same in all containers |

The stamp is in every counter block, so it also holds after a kill. Other file systems can be rolled back while mounted, and get none. The copy in `/dev/shm` still takes precedence.

One execution is newly trusted: a clone of both directories runs in another container, only nodes that are now down hear it, and the untouched original, which has stayed mounted, starts again.
The original's files and inputs equal those after a plain restart. Outside containers the same held already for a clone on another machine. A renamed directory is detected.

Only the site's session relies on this evidence. `ClonedContainerTest` has the executions:

| who has heard the clone | result |
| --- | --- |
| a running peer | It proves a rollback, as before |
| only nodes that share no shard with it | Their frontier is above the original's stream, yet the record counted as intact. That start now counts as a reboot |
| no running node, or the node has no stream | Tokens are refused. The site's session relies on [the registrars](#a-clone-that-has-voted) |

The clone cannot refuse in its place: its files and inputs are those of a volume that has moved, whose reads P3 requires.
A lease would be exact: trust the stamp for W after its write, and let every other start wait for W. It was not built, since each reboot in an outage would refuse reads for W, and a container that is down for longer would be refused as before.

## A clone that has voted

The original must hear from a node that has heard the clone. All options but the last were rejected on paper.

| option | result |
| --- | --- |
| count every start as a reboot | Each restart beside a failed node would stop the site's writes |
| the clone needs most of its peers, and the original half | A node can have two peers, so a sole survivor would lose the site's session at a restart |
| the frontier as the evidence | If the peers fail with the clone, its limit equals that of a fence. The evidence also ends when the original resumes its stream |
| the clone refuses if its files were copied | A snapshot of the block device on another machine looks like a reboot |
| **registrars at the other sites log a number for each copy** | Chosen (`CopyRegistry`). It is exact with six independent groups, and refuses nothing while two are down |

A start that its host does not confirm takes a higher number. The process logs its own number only after the registrars have, so a crash in between repeats the check.

## Why two cases of the fault model are not fixed

Each needs a copy of a machine that nobody has declared, and `node --restored` closes each. The verdicts are reasoned; the tests named here show only that the states are equal.

| case | the execution with the same inputs, whose answer P3 requires | what else was considered |
| --- | --- | --- |
| the clone of a container, in a cluster of under six groups | For the original: a restart beside failed nodes (`ClonedContainerTest.keepsTheSiteContextIfNoCloneHasRun`). For the clone: a volume that has moved | The lease above refuses each rebooted site for W. Release 0.3.0 refused this read only because it refused the required one too |
| a snapshot of memory whose lost period no running member has | A short pause as the other holder fails | [A gap after each pause](bugs/memory_snapshot_reads_stale.md#no-running-member-has-the-lost-period-open) |

## `node --restored`

It writes a counter that no log reaches, before the node starts. So the declaration survives a failed start, and the rest is the existing rollback.
It does not reset the control plane's Raft state.

## Details: Fault model

**A write survives while one of its copies does. A rollback is detected only from evidence: on the node's host, at a running node, or in the session's token.**

If two replicas of a shard lose their disks before the first is rebuilt, a write that only they held is lost. Nobody knows its key, so the shard
[refuses all keys](../docs/operations.md#a-shard-is-lost) that have not been rewritten, until the disks return or an operator restores it or accepts the loss.

An old copy of a volume counts as a lost disk. A node detects one by itself, unless its host's evidence is [as old](bugs/w2_old_disk_merged_token.md#what-the-evidence-detects):
after an image of the whole machine is restored with a reboot or with its memory, after a clone of the volume has run elsewhere, or if `started` is not writable.
Start such a node with `node --restored`. Otherwise the sessions that depend on the lost period are refused until a peer proves the rollback.

| Fault | Refused | Can read the older value |
| --- | --- | --- |
| two disks are lost while the third replica is cut off | sessions that depend on a lost write; all, once it hears of the loss | other sessions until then, as in an outage of those two |
| an operator accepts a loss | sessions that started before it | later sessions, Redis connections without a token, and Java clients of 0.3.0. A delete whose copies are all lost or damaged is such a write |
| one holder is an undeclared image, and the other is one too, loses its disk or is replaced | sessions whose tokens are from the lost period, with `DATA_LOST`, or `REPLICA_BEHIND` if no node knows their time origin | other sessions. No loss is reported, since the nodes see only reboots and at most one failed disk. Also those sessions, where their tokens are no evidence: below feature level 5, at level 5 once 256 later [skipped ranges](../docs/frontier.md#gaps) exist, or if cluster time has restarted below the write and a returning node [brings back](bugs/returning_node_hides_lost_period.md) the lost period's time origin |
| a process continues from a snapshot of its memory | sessions that depend on the lost period, if a running node [exposes it](../docs/frontier.md#pauses) | those sessions, if a member passes the lost period before one that has received it is heard |
| a clone of both directories runs elsewhere, no running node has its streams or its copy number, and the untouched original starts without a reboot | sessions whose tokens depend on the clone | Redis connections without a token at its site, since the nodes see only a restart |

A member that has rebooted may be a second image, so the tokens of a lost period are refused even if that member is intact.

[Automatic replacement](../docs/topology-changes.md#automatic-replacement) removes such a holder only if it had been silent before the image, and no voter or frontier noticed its return.

If only destroyed hosts knew the latest time, a new write can have a [lower version](cluster-time.md#time-that-only-lost-disks-had-logged) than one that was lost with them. No read is wrong, since their volumes cannot rejoin.

[New failure groups](../docs/topology-changes.md#new-failure-groups) count for P1 once all nodes have confirmed their map. Until then the old ones do.
