# Restarts beside a long-dead peer

**Problem.** A rebooted node X may be an old image, and only all its peers could refute that. With one peer Y dead, X opened a [gap](restart-gaps.md) that never closed, and did not
vote. The shard's transactions, and the writes of a rebooted site's session, then failed until Y returned or was removed. With 1% of the nodes dead, that is one reboot in 12.

## Decision

A member **excludes** a peer that has been silent for 30 s: it exchanges no entry, transfer, acknowledgment, status or vote with it. A restart need not wait for a peer that every
other member had excluded by the end of its disk, because that peer holds nothing of the lost period (`RequiredPeers`). What remains is to prove that no copy of the disk has readmitted it.

| rule | why |
| --- | --- |
| The exclusion is logged with a random id, which the node's **arbiters** keep in memory: two nodes of every other site | An arbiter's disk can be an image too. A site's own nodes reboot with it |
| Two arbiters forget the id before the peer is readmitted, and a start **confirms** it at all arbiters but one | The two sets intersect, and a site that takes writes reaches two other sites |
| Every start makes two arbiters forget any id but its own, before it replicates | An older image or an empty disk knows no exclusion, and the newer image may be restored after it |
| Only a confirmed process stores an id, with the arbiter's nonce | A second start would confirm what the first had stored, and a delayed request would revive an exclusion |
| All other members must report the exclusion, from before the gap's start | One of them could have relayed the lost period to the peer, or a part of a gap that the others then close |
| A node excludes only a fenced peer, and only with no gap or open range in their shards (`ExclusionCheck`) | The peer may hold a part of them. The fence stands in for the decisions of its last writes |
| A leader discards the votes of an excluded peer from its open rounds | Its own copy of the register could not count them |
| An exclusion holds for one map, and none begins while two arbiters are down | A dropped member may have relayed. No start could confirm one in a group's outage, so its heal has no readmission |

The timeout is the maximum version age. Safety does not depend on it, and the simulator draws values from 0.6 s, so most of its scenarios exclude peers.

## Options

| option | result |
| --- | --- |
| mark the peer as down in the cluster map | Stale reads in a model, whether the node trusts a peer's map, a majority of voters, or only those that have not rebooted |
| a quorum of two for the register of four replicas | Rejected on paper: a plain write has only two copies, which can be the lost period and the dead peer |
| the node's peers as arbiters, with a tag in each status | The first design. Rejected on paper: all of them can be at two sites, so an outage of two groups would block a start or a readmission |
| name the skipped members in each gap | Not needed: the members' statuses say whom they exclude, so a gap also closes if the confirmation comes late |
| let an empty disk skip the peer too | Not built. It needs the other members to hold all that the node had before the exclusion, and a fence that a collecting member renews |

## Clusters without arbiters

In a cluster of under five failure groups, two sites alone take writes. The rule then needs four groups and three arbiters at each site, and is otherwise off. [Three groups do not suffice](bugs/restart_without_two_arbiters.md). With one node a site it cannot hold together with P4.
Nodes X and Y have the same disks and messages in these executions:

1. All four nodes lose power, and X and Y return. P4 requires that they commit a write w.
2. Y fails, and X runs on and excludes it. Y returns, X is restored to an image from the moment of Y's failure, and both are cut off from the others.

So they commit w in the second too. Y fails again, and X is restored to an image from the end of its first run. To X and the other two, that is a plain reboot beside a long-dead peer, and a transaction would miss w.

## What remains

- The peer failed under about 32 s before the restart, or a member restarted in those seconds.
- Two arbiters are down or have restarted with the node, as in the reboot of a group. The dead peer can be one of them.
- The map changed while the node was down, the node has lost its disk, or a second member of a shard that it shares with the peer is down.
- The arbiters of two starts differ if the sites have changed, or the rule was off. If an old image then runs with the peer in a partition that has only the old map, and a newer image follows it, a write can be missed. This is reasoned, and needs two undeclared restores of one machine.

## Cost

A start waits for a round trip to two arbiters, beside that to its peers. A node that restarts in a part of the cluster too small to take writes no longer catches up from a single reachable peer.
In six simulated returns at round trips of 40 ms, an excluded node was available after 719 to 833 ms, and after 703 to 791 ms at level 5. A node with an exclusion sends four requests a second to each arbiter. With one a second, reboots in quick succession lost the exclusion, because the last arbiter to start did not have it yet.

## Evidence

Two bounded models were explored exhaustively. One has three arbiters, two images, two starts and a delayed request (268,372 states). The other has four members, a decision with logged votes and a guard, and a conflicting plain write (19,088 states).
Both are safe, and each of ten weakened rules gives a violation. The second model found no new rule; discarding the votes of open rounds came from reading `RegisterCopy`, and has no other test.

`ExcludedPeerImageTest` fails without the confirmation, the announcement of a start, the nonce, the second arbiter of a readmission, the other members' reports, or if an unconfirmed process stores its id.

Without the confirmation, 3 of 100 `LONG_OUTAGE` seeds have a stale read. With it, 1,560 seeds of that scenario and 2,550 of the default mix, `HIDDEN_ROLLBACK`, `TRANSACTIONS` and `DEAD_NODES` had no stale read or lost write. They ran on several commits of one day.
One found [an inconsistent backup](bugs/backup_misses_lost_dependency.md), which also occurs if no peer is skipped. Five had a gap in a change feed; of the three that were examined, none followed a skip in its shard.
Two did not converge, with a wiped replica and no exclusion. About 1% had a refusal or a hidden write. Not all of those were traced, and none that was came from an exclusion.
