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
| no running node, or the node has no stream | Tokens are refused. The site's session continues from the old record, as it must after a plain restart beside a failed node |

The clone cannot refuse in its place: its files and inputs are those of a volume that has moved, whose reads P3 requires.
A lease would be exact: trust the stamp for W after its write, and let every other start wait for W. It was not built, since each reboot in an outage would refuse reads for W, and a container that is down for longer would be refused as before.

## `node --restored`

It writes a counter that no log reaches, before the node starts. So the declaration survives a failed start, and the rest is the existing rollback.
It does not reset the control plane's Raft state.
