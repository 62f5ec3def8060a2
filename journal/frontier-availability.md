# Keeping the frontier behind some replica of every shard

*Problem.* A node left the frontier by a local, timed decision, and for all its shards at once. All members of a shard could
leave together, and a cap disappeared when the nodes that reported it were down. Either way F passed the shard.

## Liveness for each replica

*Options.* (a) Keep each node's last report, and let the best one bound a shard. That needs a vector per shard in the site
summaries. (b) Report only the exceptions, as lags, and stop the limits that the best replica lacks.

*Choice.* (b). A healthy node's report stays one context, and the aggregator scans the shards only when the lags or the node
sets change. It replaced the random delays and the test whether peers follow a node's stream: a node is live when F has no cap for it.

A stopped limit can be below a token from a failed site. Letting it rise once would pass the replica that returns first, so it
rises only when a hidden write needs it.

*Wrong guesses.*

- A replica dropped its bound at the moment that it reported the lag. F then passed the halves of a divided shard one after the
  other, by milliseconds. The lag now comes 0.5 s earlier.
- With no counting replica, all members' limits were stopped. Two members that were up but behind could then not write.
- A start waited for the echo of every peer that it heard. A peer that could send but not receive blocked it until the heal.

## Routes instead of leaving

Caps are per node, so a node that leaves for one shard writes in none, and with many failed links some shard has no origin left.
Relaying only heartbeats would avoid the cap, but leaves that replica stale for its own site. Sending all messages through a
third node needs no change in replication, and makes the choice of who leaves a rare fallback.

Probes on slower paths undid newer ones until they had sequence numbers. A request that a change of route dropped was repeated
only after seconds; the source now says that it does not know the transfer.

## Witnesses

With the rules above, a group that returned 0.3, 0.6, 1 or 2 s before two others failed served all 24 unchanged keys, on 12 node
processes. At 0 s it refused one shard, because no reachable node knew what had changed.

Making the witness bound F, like a replica, would stall F whenever its link failed. Instead each member sends its list before
its report, and the stopped limits do the rest. In 900 seeds of overlapping and rolling outages, about a fifth of them with no interval at
all, 2 still refused a partition that had not changed. Their cause was not traced. On node processes all 24 keys are now served
at 0 s too (two runs).

## Fences

The trial had an interval, two epochs and a rule in the origin. Here the follower just keeps acknowledging its old position, so
the origin needs no rule. The epochs went, because a map drops a member only after the others hold what it acknowledged.

A member with an undetected old disk may have lost a write that it acknowledged. Forbidding its promise outright would bring
back a dead node's cap at the first restart of any peer. It may continue a fence that was in force at its disk's last position,
and publishes the time since as a gap.

Of seven rules removed one at a time, `FenceTest` noticed six. It missed that a newly activated member withholds up to its start
position, because the origin's timeout aborts the write first.

## 1,008 nodes

One simulator seed of `AGED_CLUSTER`, before the witnesses and the one-batch write: ids after 1,008 replacements, 20 dead
nodes, a restart every 10 s and a pause every second.

| | before the large outages | whole run |
| --- | --- | --- |
| token, p50 / p99 | 33 / 98 B | 33 / 475 B |
| visibility at p99, probed every 250 ms | between 750 and 1,000 ms | |
| avoidable refusals | | 0 of 55,052 |
| takeovers, with two cold starts | | 38 |

A second seed, with everything above, had tokens of 54 / 115 B and 54 / 409 B, visibility of at most 759 ms at p99, no avoidable
refusal in 55,473 operations, and 25 takeovers.

## Random failed links

On 12 node processes, 200 sets of 2 to 20 failed links, half of them one-way, followed each other with no heal. From 3 s after each change,
every site read and wrote each replica set that it could reach. None of the 114,996 requests was refused. There was no other load.

## Open

Rolling outages still fail rare seeds. A returned replica lacks the last milliseconds of a failed site's
stream, and a write above that cap stays hidden; or a shard is refused although a list arrived. Letting lists continue across gaps
fixed none of four such seeds.

## Not built: wider dots

In 1,485,460 judged operations of 1,200 outage seeds, 680 reads were refused because the token listed a stranded write of a key that was
read. Another 182 were for a key with the same locator, which the workload provokes; 26 were scans of another range of the
partition; and 117 were for a stranded write that the token did not list. With the final classification, 414 of 3,131,263
operations in 2,500 outage seeds were refused in this way, or 13 in 100,000. More bits in a dot would have to be in every token from the
write on, because only the writer knows the key. That changes the token, the log and the stored rows.
