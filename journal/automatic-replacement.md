# Replacing dead nodes without an operator

## Problem

At 1,000 nodes one is usually dead. Until an operator removed it, its shards had one copy less, every token carried its cap, a site that rebooted beside it
refused Redis writes without a token, and `rolling-restart` stopped at its first peer. Replacing it took five commands and an edited file.

## Decision

Each voter measures silence (`DeadNodeMonitor`), decides with a pure function (`ReplacementPlanner`), and submits the target that `remove-node` or `replace-node` would.
The steps, their check for possible loss and the handling of a node that returns are those of any change. No peer message or Raft entry has a new field.

The alternatives below were reasoned about and not built.

| question | chosen | rejected |
| --- | --- | --- |
| who measures | every voter; the leader accepts one successor of its target | the leader alone, whose every change restarts the 30 minutes; a timestamp in Raft, which needs a new format and a shared clock |
| before the first change | the five founders measure, and the submission starts Raft | always running Raft, which costs [0.4% of a core](idle-cost.md) on average |
| silence | the node answers no poll, and no peer has heard from it | absence from the frontier, which also describes a slow node and one that is catching up |
| the outage of a node's own site | suspends its timeout | counting it, which removes the last node to boot after a long outage; restarting it, which delays a node that died long before |
| the timeout and the spares | a section of the map, at feature level 5 | a node setting, which voters could disagree on, and which needs restarts before maintenance |
| a spare | a node of the map that placement skips | a process outside the map, which needs its own discovery and monitoring; "any node without a shard", which also describes a new node after the loss of a target |
| a silent receiver | wait | choosing other receivers, which needs a placement that is uneven on purpose |

An older command line drops map sections that it does not know, and would turn `off` into 30 minutes. The leader therefore refuses its targets once the policy is not the default.

## What failed

- **The check of registrars looked only at current terms.** On node processes, a site's only node got a spare and was cut off right afterwards. It had not reported the end of the term in which it
  was the only registrar, so its replacement left the site waiting for `confirm-stopped`. The planner now also waits for ended terms. The leader had made that window 10 s long, by idling after the map that ended the term.
- **The gaps of a removed node stayed open**, in 8 of the first 450 `DEAD_NODES` seeds: rebooted sites refused writes without a token for good, and some tokens were refused. An unreleased change added 1 to
  the position through which gaps are closed, which is the maximum value for a removed node.
- **A replacement ignored evidence of an old image**, and a seed read stale data. The frontier was above a survivor's disk, so its stream waited for the dead node, but its report showed a complete replica.
  It now reports such a stream, and one whose gap is marked as rolled back, like a recovering one. Manual changes then need `--force` too (`RemovalBesideImageTest`).

## A peer that may be an image

Without such evidence, a machine that was restored from an image looks like one that has rebooted, and the dead node may have the last copy of their writes.
Those lie after the end of the peer's disk, which is the start of its gap. So the question is whether the dead node ran after that.

| rule | result |
| --- | --- |
| ignore reboots | The first version. It [loses the write](bugs/l2_image_and_wipe.md) |
| wait whenever a peer has rebooted (on paper) | Exact, but never replaces a node after a power loss, which is when that matters most |
| a member that has not rebooted vouches (on paper) | When two groups reboot, some shards have none |
| the dead node's stream ended over 3 s before the gap (on paper) | It may have returned after the image, while the third member was down |
| a voter has observed its silence since before the gap (on paper) | It may have been cut off together with the peer |
| **the last two together** | Chosen (`ReplacementBesideImageTest`) |

The cost: a node that fails together with a peer's restart needs an operator, and so does one whose observers have all restarted since.

A node can also return after the image, heard only by that peer. From level 6, [a third node logs such a return](bugs/replacement_removes_last_copy.md) before the two commit a write.

## Readiness for Redis

`/ready/redis` requests the site's past exactly as a write does, and waits as long. A passive summary of the registrars' phases would have needed a second implementation of the majority rule, and would miss failed links.
A probe that fails at once would move all clients to another site, and so to another session, for the 2 s of every new term. `status` probes at one node of each site, because rounds wait for every node that holds the past.

## Runs

Of `DEAD_NODES` seeds 0 to 599, with 449 replacements, seed 568 failed. A gap that waited for the dead node still refused some tokens 3 s after that node became `DEAD`. It has not been fixed.

`bin/bench-routine-failures DIR --topology workloads/seven-sites.yaml` ran 21 nodes at 3,000 operations a second on 8 shared cores, with a load average of 22 to 139 on 32 cores.
Each run had about 516,000 operations and no violation, and replaced the dead node after the outage. **None met the target of 1 avoidable refusal in 100,000.**

| run | slow disk | avoidable refusals | replacement, in seconds of the run | longest time without a Redis write |
| --- | --- | --- | --- | --- |
| 1 | 900 ms | 12,515 | 132 to 141 | 124 s |
| 2 | 900 ms | 5,213 | 131 to 137 | 6.6 s |
| 3 | 300 ms | 655 | 131 to 137 | 6.3 s |
| 4 | 300 ms | 1,191 | 127 to 135 | 6.5 s |

Runs 2 and 3 had a draft of the rule that leaves slow nodes out of the frontier, and run 4 its final form. Runs 3 and 4 had the ahead-of-time cache.

- Run 1 judged refusals by the final map, in which the dead node's shards had a live replica more. `bench` now uses the map of each operation's time.
- In run 1, HAProxy had one backup site: that of the dead node. Its two remote registrars were in the two failed groups, so it had two of five and refused too. The example now has two backup sites.
  Choosing remote registrars outside the large groups would avoid this, but the first term is derived from the map, so all releases must choose alike.
- A disk at 900 ms acknowledges after the failure timeout, so it is no second copy. Writes whose only other survivor it is are refused throughout the outage.
- All avoidable refusals of runs 3 and 4 were within 12 s of a heal. `bench` counts a node as live 3 s after its heal, and six JVMs took 9 to 18 s to serve on those cores.

On 10 cores of their own, with a disk at 300 ms, the nodes joined 3.7 to 5.1 s after a heal, and one run had 8 avoidable refusals. Six were reads, and the five examples had one key.
Two were writes that a client failed after 200 ms, probably because its probe of a starting node was slow. The survivor's transport knows that its peer is starting, so its refusal
is now imminent, and the client waits. The next run had no avoidable refusal in 517,000 operations, and met every criterion. The disk at 900 ms needed [further changes](laggards.md#a-laggard-and-a-rebooted-peer).
