# Routine failures at scale, with the fixes of 0.5.0

## Questions

[The runs of 0.4.0](thousand-nodes.md) had 10 to 40 times the allowed refusals, no backup between the heals, and tokens of 465 B.

1. On one machine of 32 cores that runs nothing else, do 96 nodes have no violation, no avoidable refusal, and a backup between the heals?
2. One machine cannot hold 1,008 nodes. Do they have at most 20 avoidable refusals, convergence in 30 s, a backup between the heals, and tokens of at most 256 B at p99?
3. The run of question 1 saturated its machine. Which refusals remain on 96 nodes with a machine of eight cores for each site?
4. With the fix of the backups, and the 6,000 ops/s of the earlier run on one machine, does question 1 have another answer?

**No run had a violation, and with one fix backups succeed between the heals. The limits on refusals and on the token are missed.**

## Runs

All ran `benchmarks/large-cluster/run` with its default fault seed, once each, on virtual machines. They are numbered by their questions. In runs 2 to 4, a patch of `bench` printed each failure, and the parts of every 64th token. The nodes ran unchanged code.
Separate machines had eight cores, of which a user-space tunnel takes a share; processors differ between them. Nine further machines ran the clients and SeaweedFS.

| | run 1 | run 3 | run 2 | run 4 |
| --- | --- | --- | --- | --- |
| nodes; their machines | 96; one of 32 cores | 96; 12 | 1,008; 120 | 96; one of 32 cores |
| commit | 354e3515 | cdf41ff5 | a7f95885 | a7f95885 |
| ops/s | 12,000 | 12,000 | 12,000 | 6,000 |
| violations: Java clients; Redis users, the mirror and the backups | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| avoidable refusals | **1,127** | **64** | **42** | **324** |
| convergence proved after, s | 24.7 | 13.3 | 20.2 | 18.8 |
| backups that began and ended between the heals | 2 | **0; 2 failed** | 3 | 3 |
| token p50; p99; maximum, B | 45; 105; 225 | 44; 100; 439 | 70; **279**; 1,191 | 44; 141; 475 |
| visibility p99, s | 1.5 | 0.34 | 1.2 | 2.5 |
| Redis writes without a token resume at the rebooted sites, s after the last heal | 18 | 12 | 17 | 16 |
| CPU time that the hypervisor took, % | 17 | median 4, at most 16 | median 8, at most 54 | 4 |

In the runs of 0.4.0, the 70 machines that do not reboot had four cores. The gain in refusals can therefore not be assigned to the code. The changes to the event loop's scheduling that follow a7f95885 have not run at this size.

## Backups

Both backups between the heals of run 3 failed because of [a dot above an open gap](bugs/dot_above_gap_fails_backups.md), by their message; that run did not print the dot. We first suspected a write that had settled inside the gap,
which the origin's `decidedThrough` rules out. The simulator showed the dot once `ROUTINE_FAILURES` had a hundred times its load. On 1,008 nodes with the fix, no round of any backup was rejected as not closed.
One backup failed there, as it must: while both groups were down, a dead node left a shard without a replica.

## Refusals

| 1,008 nodes | cause |
| --- | --- |
| 25 writes, 3 to 16 s after the first heal | Their second copy was one rebooted node. Its machine was 91 to 98% busy throughout, with nine starting JVMs, and it ended those shards' catch-ups only after 16 s |
| 3 writes, 3 to 4 s after it | Probably ports that were not yet open: 113 of the 251 nodes needed over 3 s, the median 2.95 s and the last 4.6 s |
| 14 reads, 4 in the outage and 10 after the first heal | They failed after the client's [200 ms for a probe](bugs/distant_laggard_refuses_first_read.md). The simulator reproduces that; the run did not record each read's replica |

In run 3, 52 of the 64 name a node with a disk of 900 ms, or a member of its shards. That node also rebooted with the first group, and took its first write 12 s after the heal. The other 12 are writes that began at most 5.4 s after the heal, beside starting nodes.
The fault seed gives all runs of 96 nodes that node, so zero refusals would need a start in 3 s on such a disk.

One machine is too small for this run. Even at 6,000 ops/s the nodes took 23 cores on average, and 2 to 8% of the machine was idle for 15 s after the first heal. The 24 JVMs opened their ports after 3.6 to 6.4 s.
All refusals of run 4 follow a heal by 3 to 24 s, and 27 of them met a stalled log on the shared disk.

## What makes up a token

These are the means of 32,220 sampled tokens of the run on 1,008 nodes. The envelope and the timestamp take 25 B.

| tokens | bytes | caps | stamp and operands | dots | number of caps |
| --- | --- | --- | --- | --- | --- |
| from 20 s after the last heal | 41 | 0 | 10 | 5 | 0 |
| both groups down | 105 | 70 | 5 | 5 | 3.8 |
| the 533 above 256 B | 327 | 252 | 43 | 7 | 10 |

All 533 are from 2 to 11 s after a heal. **The bytes are in the caps' sets of ids, not in their number.** A set takes about 2 B for each run of consecutive ids. A failed site is one run, but its nodes return one by one, and pass through
two or three caps that are under 0.2 s apart. One token of 292 B had 8 caps, with 337, 24 and 12 origins in the largest. Only 33 of the 533 had operands, which repeat all caps and make the largest tokens.

We had expected a cap for each laggard, and planned to round those. There were about five, so that would save some 30 B. A bitmap for a fragmented set would bound a cap at one bit a node, but changes the format of tokens, and was not tried.
