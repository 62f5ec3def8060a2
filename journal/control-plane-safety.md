# Identity, death and resets in the control plane

Removing a rule made its test in `NodeIdentityTest` or `VoterRepairTest` fail, for each of seven rules.

## Identity

Administrative connections sent no cluster id, so a node of another cluster at a dead node's address supplied reports and
maps. Checking the hello's reply would be too late for a pipelined command, so the hello names the cluster and the node, and the
receiver refuses. We assumed that Ratis checks the receiver of a request. It answered one that named another member, so an
interceptor does that now. Two clusters that were given the same `--cluster-id` remain indistinguishable.

## Death

More polls would not have helped a node at its connection limit. Each report now lists the nodes that its sender hears. The
leader applies the same evidence at every step, because a node can return between the command and the step. It does not
commit that revival: a node that dies again then needs no second command.

## Resets

| option | why not |
| --- | --- |
| require a majority of the nodes | the last survivor of three sites must be able to reset |
| an epoch from the wall clock | a group commits several maps a second, and the epoch would take 4 or 5 bytes of each token |
| stop every node that has an abandoned map | most such maps concern other nodes' shards |
| **skip a block of epochs, chosen by the first founder's id** | chosen; a token's epoch grows by one or two bytes in a small cluster |

The map records the skipped range. A node whose map is in that range continues only if its own shards are unchanged.

## Torn Raft logs

Ratis's policy `WARN_AND_RETURN` ignores everything after any damage, including acknowledged entries. Discarding the state of
every voter that fails to start is safe only while a majority is intact, and one power loss can tear all logs at the same
entry. So a last entry with unwritten parts is truncated. For any other damage the leader first removes the voter, and only a
node outside the group discards its state.

## Node ids

Reusing ids would keep sites contiguous, but old tokens name them. Tokens that name sites would need the map to be decoded, and a
denser encoding would be unreadable for released clients. Large sites therefore take ids from blocks of 64. After 1,000 random
replacements at 1,008 nodes, the ids in use form at most 36 runs of one site each.

## Changes of voters

`ControlPlaneTest.resumesAChangeAfterAllNodesCrash` once ended with no leader for 120 s. Reading Ratis 3.3.0, and crashing
the nodes at random moments, found four faults. The first three have tests that fail without their fix.

| fault | how it was found | fix |
| --- | --- | --- |
| A member that restarts with a joint configuration that adds or removes it does not vote until it hears from a leader. If another voter is dead or lacks the log, no majority remains | read; `VoterChangeCrashTest` gives the same error in three ways | `VoterSteps` takes a step only if the up-to-date voters that it keeps are a majority before and after it |
| A voter that was shutting down refused to start, was taken for damaged, and was removed | 2 of 84 runs with random crashes | Only the voter's own report of a failed start counts |
| A leader that is elected during a removal keeps that voter as a follower. An attempt to add it again fails, and so does every later change in that term | the same two runs | A leader whose followers are not its voters restarts its Raft server |
| A new leader ends a joint configuration without committing it. After a change of two voters, the old and the new ones can then have disjoint majorities | read; not reproduced | A step adds or removes one voter |

| option | outcome |
| --- | --- |
| exchange a dead voter for its successor in one step | Built, and passed the tests. Withdrawn because of the fourth fault; the dead voter is removed first instead |
| save the founders, so that one with an empty log can vote | Not built: Ratis ignores the vote of a member with an empty log |
| activate every restarted member with a repeated heartbeat | Ratis shuts down one that its configuration lacks at its first election timeout. Used only for the step from one voter to two, which the rule cannot cover |

No random run repeated the original error, so that it came from the first fault is an inference. The runs were on
oversubscribed cores, and not all on the same machine.

| failed runs | before | after |
| --- | --- | --- |
| the original test | 0 of 185 | 0 of 124 |
| two crashes of all nodes at random moments | 2 of 84, and 0 of 186 on another machine | 0 of 124 |
| the nodes stop one after another | 7 of 43 | 0 of 120 |
| `VoterChangeCrashTest` | each test, in its one run | 0 of 62 |

One limit of Ratis remains. A voter refuses a candidate that its own log does not list. If it was down during a change, its vote
is therefore available only to older voters until it has heard from a leader.

## Details: The control plane

A Raft group (Apache Ratis) stores the map and the target. Its voters are up to five nodes in different failure groups,
spread over regions, and it replaces a voter that a change removes or that has been silent for a minute. The leader polls
the nodes concerned and commits the next map. Each voter installs what is committed, and the nodes spread it among themselves.

Voters are added and removed one at a time. A step waits until the running, up-to-date voters that it keeps are a majority
both before and after it, so the group can elect a leader after a crash at any point.

Only changes depend on it. With every voter down, reads, writes, failover and restarts go on. The group starts with a
cluster's first change, manual or automatic, on each voter's fourth port, with mutual TLS if the node has security. The port accepts 32
connections. Emulated partitions apply to it, and emulated delays do not.

Its state is in `control` under the data directory. A voter removes a torn last entry from its log when it starts. Within
10 s the leader removes a voter whose state is lost or damaged, and adds it or another node with a new copy. Until then
`topology status` reports a change in progress, and `status --check` fails. A leader that finds a newer map on any node adopts it.
A voter whose write fails logs `control_write_failed`, and stops voting until its volume has 2 MiB of free space.

## Details: Losing the control plane

If a majority of the voters is gone for good, `topology reset-control --force` starts a new group on reachable nodes,
from their newest map. Then remove the dead nodes, and repeat a change that was unfinished. A reset skips 4,096 node ids
and 1,000 indexes of each site, so that it reuses none that an abandoned map has assigned.

The new group skips at least 4,096 epochs, and voters of the old one stop voting when they receive its map. A map that the
old group committed and no reachable node had is abandoned. A node that returns with such a map continues if its own shards
are the same in the new one. Otherwise it stops with an error, keeps its data, and must be replaced. If that needs `--force`, start the old nodes
again afterwards, so that they [return their writes](../docs/operations.md#a-shard-is-lost). Do not reset while
voters are only cut off, since that can stop every node on their side.

## Details: Identity

Each connection of the control plane, of `status` and of the commands names the cluster id and node id that it expects, and
any other node at that address refuses it, with or without TLS. Raft requests do the same. A command takes its cluster id
from `--directory`, or from the seeds, and fails if seeds of two clusters answer. Give several seeds where addresses are reused.
