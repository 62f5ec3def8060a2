# One session for the Redis connections of a site

## Problem

A connection was a session, but pools and load balancers move a thread between connections. With redis-py, 16 threads and
up to 10 ms between SET and GET, 513 of 640 reads were stale at 305a098 (three sites, 30 ms apart). Now 0 of 640 are.
Without the pause, 305a098 also had 0: the pool hands a thread the connection that it has just returned. The first versions
of the pool tests lacked that pause.

## Who grants the leases

| option | result |
| --- | --- |
| the frontier's live set or aggregator | Rejected on paper. Both are guesses on which no safety depends, and a site can have two aggregators |
| a quorum read and write for each command | Rejected on paper. It needs no clock, but adds a round trip and several messages to every read |
| an elected coordinator | Rejected on paper. It needs terms, nested leases and a transfer of state, and still a quorum |
| a majority of the site's nodes | A site of two could not lose one, and 84 holders would each talk to 84 voters |
| **a majority of up to nine independent registrars** | Chosen. There is no election, and the proof is one intersection of majorities |

## What the past is

The first plan was the frontier alone: answer once every holder's frontier covers the version. With caps that is not enough,
because a result can have dots that no frontier will cover, and a replica's frontier can have a higher cap than the site's. So
the past is a whole context, which the registrars log. Given that, sharing a few fresh dots costs nothing more:

| median write, 100-byte values | 3 sites of 2 nodes, 30 ms | 12 sites of 1 node, at ap1 |
| --- | --- | --- |
| one writer, whose dots are shared | 35 ms (305a098: 36 ms) | 77 ms (`SESSION RUN`: 77 ms) |
| 200 writers, which wait for the frontier | 198 ms, 1,075 a second | 436 ms, 522 a second |
| 200 writers after `SESSION RESET` | 41 ms, 4,618 a second | 79 ms, 2,484 a second |
| 500 users of `SESSION RUN` on one connection | 40 to 45 ms, 10,518 to 12,148 a second (four runs) | 82 ms, 5,583 a second |

These are single runs of node-redis, unless noted, on a 32-core host with a load average of about 20. In the smaller cluster,
`redis-benchmark -t get -P 32` gave 320,000 to 437,000 reads a second, and at 305a098 315,000 to 345,000 after a first run of 177,000.

A reply's context covers that of its request, and under load a holder's copy is always ahead of what is confirmed. Every read
would thus have waited for a round. A stable read returns the past of its result separately.

Uniting the copies would keep a dot for ever at a node whose own frontier has stopped. A node applies each peer's change
instead, and drops the dots that the peer has compacted.

## A wrong guess about lost disks

The first recovery waited until the frontier's timestamp had passed the start, and asked the other registrars for half a
second. The guess was that caps only matter for stranded dependencies, which are rare. Two of 1,500 seeds with such users read
stale data: the only node of a site lost its disk, and the frontier that it then learned had a lower cap, for its own stream,
than the one it had served under. A durable mark now keeps such a registrar from counting as intact.

An old image that no reachable peer can expose was first left as a limit. The simulator then hit it in 3 of 3,600 seeds.

| option | result |
| --- | --- |
| treat every restart with an unanswered peer as a loss | It would refuse a site's commands after any power cycle while some node of the cluster is down |
| confirm each round at another site too | A WAN round trip for each write, and with three sites a restart would still need both others |
| **mirror the past in a file outside the data volume** | One more sync for each round, in parallel with the log's. Only an image of the whole machine defeats it |

Applying a peer's change also assumed that its messages arrive in order, which routes around a failed link do not keep. A late
report then looked like a compaction of all newer dots. Reports and grants now carry their order.

The list of former registrars was only in memory. A restarted node and a new one therefore formed a majority without the past of
their predecessor, which was down. The log record now names its registrars, which shows who has taken over.

## MULTI

Answering `OK`, and `EXECABORT` later, is closest to Redis, but hides the cause until `EXEC`. The refusal stays, and holds
until the transaction ends. Lettuce may never send `EXEC` after that refusal, which would leave its shared connection unable
to write, so the node closes it after the stall timeout.

## Overload

10,000 connections each pipelined 1,000 SETs, with a heap of 768 MiB.

| variant | result |
| --- | --- |
| refuse a command that has waited 100 ms, as the native port does | 523,000 refusals and 61 writes in the first 4 s. A refused connection is ready again at once, which keeps the delay up |
| **no refusal for waiting** | 42,700 writes in the first 4 s, and then over 20,000 a second |

In the first run 4,187 connections were closed as stalled: a command counted as incomplete while its connection waited for a turn.

Netty 4.2 reads a socket to its end when the client closes its side, whether or not reading is paused, so those reads are
dropped while memory is exhausted. It then removes the socket from epoll and cannot add it again. Replies to a half-closed
client therefore end where the socket's buffer is full.

## Recovery by one rule

The first recovery trusted a log unless something had marked it as lost, and kept the former registrars in memory. Scripts showed five
stale reads or unsafe writes, and a simulator scenario aimed at the registrars (`SITE_SESSION`) found a stale read in 4 of 500 seeds.
Its first version found none in 1,000, because the rolled-back registrar was rarely an origin of the stranded writes.

| fault | cause | rule now |
| --- | --- | --- |
| a wipe, then the old disk (seed 20334172) | The old log had no mark, and the mirror was gone | A record counts only if both copies exist. The marks are deleted |
| a rebuilt host | It looked like a first start, which counted as intact | A node without a record is never intact |
| growth from 1 to 9 nodes while the first is cut off | The new nodes knew no predecessor, and a fence lifted its cap | The map lists the terms |
| a former registrar restarts with an empty or old disk, and misses the map | It resumed the ended term | It needs the newest map that it has heard of, and the mirror has the epoch |
| `ISOLATED` after a heal (seed 20139707) | The registrar got its time only at the heal, and needed one more second. Its holder had been without a lease for so long that it failed at once | A registrar announces that it is within the normal duration |

Four more came from reading. The frontier replaced a lost past while a gap was open. The bound on a former term's positions was taken when the
new term began, not when the former had stopped. A holder could complete a majority with the confirmation of a registrar that had lost it since.
And a live node could leave the map without learning that its term was over.

Two cases cannot be told from ones that must be served:

| case | option | result, on paper |
| --- | --- | --- |
| both copies are old images | distrust the record after any reboot | Never stale. But a cluster of 1,000 nodes nearly always has a cap, so each power cut would stop the site's session until dead nodes are replaced |
| | keep the past at other sites too | With five groups, the site may write while two are down and restart while the other two are. No quorums intersect |
| a node that is removed as dead still serves clients | stop reading when isolated | The last survivor of three sites must read (P3) |

Both are stated as assumptions in docs/guarantees.md.

The first 50,000 seeds with these rules had no stale read in a site session, and seven commands that failed just before a recovery ended. After
that fix, 50,000 new seeds had no wrong answer, three such refusals and two stalled topology changes. The three waited for a gap that every
replica had closed, but that stayed in the frontier's table until a topology change ended.

Both batches added a site's new nodes in one change. The scenario submits a change for each, which splits the shards more often. That leaves one
failure open, in 1 of 5,500 seeds: 48000544 had over 120 shards, and was still installing a map every 0.7 s when the limit of 180 s ended.

## Details: Roles

| Role | Who | Keeps |
| --- | --- | --- |
| holder (`PastHolder`, `SiteCommands`) | each node that has served such a command in the last 5 s | a copy of the past |
| registrar (`LeaseGrantor`, `LeaseGrantors`) | up to nine nodes of the site, chosen by a hash of their ids | the past in its log and in a file outside the data directory |

A site of n nodes, with n below nine, adds up to n - 1 registrars from the nearest other sites. Its own nodes are still a
majority, so it reads while it is cut off, and a site of two nodes survives either. A site without a holder costs no
message and no disk write, except in a recovery.

## Details: Terms

The cluster map lists each site's registrars as a sequence of **terms** (`LeaseGrantorTerm`), so a new node knows its predecessors.
A term is dropped from the map once it has stopped and most of its members have left the cluster. A new node becomes a registrar
only after it has started, unless its site has no other: once all new nodes have, or 5 s after the latest start.

A running node leaves the map only after it has reported a map in which it is no registrar (`LeaseGrantorChanges`). One that is
[removed as dead](../docs/topology-changes.md#dead-nodes) may only be cut off, and then goes on reading for its clients. The map therefore lists
the members of an ended term that have not reported its end, for as long as they are a majority. The next term waits for them, and
for a removed one until `topology confirm-stopped` names it.

## Details: Recovery

After a start, and in a new term, a registrar votes only once all of these hold (`LeaseGrantorRecovery`). In a healthy cluster they
take 1.5 to 3 s, for which commands wait.

1. Its own leases of level 4 have expired, and every majority of an earlier term has a member that has stopped granting.
2. The frontier's timestamp has passed every position from before, and the node has the newest map that it has heard of.
3. It has the past, in one of two ways:

| Source | Condition |
| --- | --- |
| the records | Every majority, of this term and of those that nobody has taken over from, has an **intact** member that has replied |
| the frontier | It has passed those positions for every origin, and no [gap](../docs/frontier.md#gaps) below them is open |

A record is intact if it is both in the log and in the directory `started` beside the cluster map file, and no peer has exposed
a rollback of the log (`PastRecords`). Either copy may be lost, damaged or an old image. The record must also be newer
than the machine's last reboot, and than any restore of `started`, because both copies may be from an image of the whole machine. A start at which the frontier exposes a clone of the node counts as a reboot. A new node
has no record, and is treated like one that has lost it. A registrar without an intact record of the term recovers at once, without waiting for a command.
While its log is stalled, it uses the frontier that it has heard of.

A registrar that lacks only the past answers **for reads**, with a bound on what it may have lost: every position from before its start, with a
[shard dot](../docs/protocol.md#while-an-origin-is-down) for each stream of a capped origin and for each open gap, up to 1,024 of them. A read under that bound is served unless its shard has a gap, or a member that is down and not
[fenced](../docs/frontier.md#fences). The bound is no evidence of a loss: it lies above the skipped ranges that the registrar knows, and a read under it gets `RECOVERING` in place of `DATA_LOST`. Its result is shared in a round that writes only the copy in `started`, so no record becomes intact by it. Writes and `SESSION EXPORT` need a majority that has
recovered, since the readers of a write that depended on the bound would be refused those shards at every site.

| Event during an outage that has left a cap or a gap | The site's session |
| --- | --- |
| the processes of any or all registrars crash or restart | continues |
| a minority of them is down, new, rebooted or without a record | continues |
| a majority of them is down, new, rebooted or without a record, and a majority runs, such as the only node of a site after a power loss | serves the reads that the bound allows. Writes fail with `ISOLATED` until the missing nodes return or are removed |
| a majority of them is down | fails with `ISOLATED` |

Tokens work in all cases. A node whose `started` directory is read-only loses its record at every restart.
[Guarantees](../docs/guarantees.md#limits-of-the-promises) states what the session assumes of operators.

## Details: The site's session

A reply therefore waits until the site's other nodes have its result in their [causal past](../docs/site-session.md):

| median latency, on one 32-core host | 3 sites 30 ms apart, 2 nodes each | 12 sites, 1 node each, at `ap1` |
| --- | --- | --- |
| write in a connection's own session, 200 writers | 41 ms | 79 ms |
| write in the site's session, one writer | 35 ms | 77 ms |
| write in the site's session, 200 writers | 198 ms | 436 ms |
| read of the keys of those writers | 0.3 ms | 0.1 ms |
