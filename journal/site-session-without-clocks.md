# The site's session without clocks

## Problem

A holder served commands under leases of 1 s. A machine that was suspended with its clock kept its lease, and read stale data after it resumed.
So did a node whose clock ran at half rate. With suspensions among the faults of `SITE_SESSION`, 2 of the seeds 0 to 399 had such a read.

## Options

| option | result |
| --- | --- |
| detect the suspension | Rejected on paper. A hypervisor can stop every clock of its guest |
| a new quorum protocol beside the leases | Rejected on paper. The upgrade from 448517e1 needs the leases, so rounds and recovery would exist twice |
| **number the reports, and start a command after a majority has answered one that followed its arrival** | Chosen. Only the validation of a grant differs (`QuorumValidator`, `LeaseValidator`) |
| the same at feature level 4, with the report's time as its number | Rejected on paper. A registrar of 448517e1 answers a holder only every 125 ms |

[The first design](redis-site-session.md) rejected a quorum for each command for its cost. One report serves all commands that have been read, and only the site's own registrars get it.
Rounds no longer wait for holders, so a failed holder no longer delays the site's writes by a second.

The start was not the only use of a clock. A confirmation counted only under a lease, because its registrar could otherwise have lost it and recovered from others.
The holder now sends one more report after a majority has confirmed, in place of its acknowledgment of the round.

The first form still counted a majority as missing only from one lease after its last answer. A test of a cut-off node then failed: it had relied on the second for which a write waited.
A recovery still bounds a lost past by cluster time. No seed has broken that bound.

## The cost that cannot be avoided

In a site of up to five nodes, a majority that lacks one of them includes another site. Suppose that node A of a site of two answered reads alone while B is down.
If A then falls silent and B returns, B and the remote registrar must either wait for A, which may be dead, or assume that A's clock runs.
The first stops a session that has a majority, and the second is the stale read. So commands take a round trip to the nearest other registrar while such a site lacks a node.
Running the read in parallel with that report would hide the cost for remote keys, and was not built.

## Measurements

`redis-benchmark -r 1000 -d 100` at one node of three sites, the nearest other 30 ms away. Three alternating runs on 8 shared cores of a host with a load average of 13 to 26,
so only large differences count. Latencies are medians of one connection, in ms; rates are thousands a second from 50 connections.

| nodes a site | design | GET | GET rate | pipelined by 32 | SET | GET, a node killed | SET, a node killed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | leases | 0.04; 0.03; 0.03 | 63; 66; 70 | 224; 229; 247 | 41; 42; 34 |  |  |
| 1 | numbered reports | 0.02; 0.03; 0.03 | 50; 68; 76 | 150; 227; 250 | 44; 35; 34 |  |  |
| 2 | leases | 0.35; 0.17; 0.06 | 47; 60; 73 | 238; 250; 237 | 47; 38; 35 | 31; 0.99; 31 | 160; 103; 157 |
| 2 | numbered reports | 0.68; 0.11; 0.10 | 12; 53; 61 | 176; 194; 198 | 42; 40; 35 | 62; 32; 31 | 196; 129; 127 |
| 3 | leases | 0.11; 0.07; 0.12 | 47; 53; 56 | 229; 245; 214 | 40; 36; 36 | 0.85; 0.40; 0.43 | 101; 96; 157 |
| 3 | numbered reports | 0.12; 0.17; 0.11 | 40; 41; 53 | 199; 210; 217 | 41; 39; 36 | 32; 32; 31 | 134; 135; 129 |

With leases, the keys whose local replica was killed took the same round trip. Sites of over three nodes were run only in the simulator. By estimate, 84 holders
under heavy tokenless load would send each registrar 20,000 reports a second; asking only a majority would halve that.

## Details: A command

1. It starts once a majority of the registrars has answered a **report** that its node sent after the command arrived. Their answers update the
   node's copy, which is its context. One report serves all waiting commands.
2. Its reads are **stable**: they take no optional version, and the reply names the causal past of the result alone.
3. If that is already confirmed, as for any key that has not just changed, the command is answered.
4. Otherwise the holder adds it to its copy and reports that. Each registrar logs it in a **round**, and confirms it.
5. The command is answered when a majority has confirmed it, and has answered one more report without having restarted.

Any later command hears from one of those registrars, whatever the clocks do. Step 1 costs a round trip inside the site. While the site's own registrars
that answer are no majority, as when a site of two to five nodes lacks one, it costs a round trip to another site.

Until `topology upgrade` has enabled feature level 5, holders use leases of 1 s instead, and a suspended machine must be restarted, not resumed.

Every request of the site carries the past's explicit dots. A node may therefore add only its share of 32 dots that the
frontier has yet to cover, which is none in a site of more than 32 nodes. Any other write first waits for the frontier. A dot
that no reachable replica holds is always added, so its key is refused at every node instead of read as "not found".

While a node's log is stalled, as on a full disk, a round needs only the copy in `started`, and the node compacts the past with the
frontier that it has heard of (`SiteFrontier`). If `started` stalls too, that registrar confirms nothing.
