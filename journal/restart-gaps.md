# Gaps after a restart

*Problem.* A node that returned with an old disk, while the peers that had heard from it since were down, sent one heartbeat
across the writes that it had lost. Every replica then claimed to be complete, and answered stale.

## Options

All but the last were compared on paper only.

| option | why not |
| --- | --- |
| keep the stream closed until every member has answered | Safe without exception. But after a full restart with one dead node, no member of its shards could write |
| a new origin id at each start, with the old one capped | Safe too, even for old clients. Each restart beside a dead peer would add a cap to every token: about 300 after a rolling restart of 1,000 nodes with 20 dead |
| a quorum of witnesses for each position | A copy taken 100 ms before the crash is a valid crash state for all but one follower and the client |
| gaps in the frontier, not in tokens | chosen |

A gap is a field of `Watermarks`, flagged by the sign bit of `received`. It therefore travels in statuses, transfers and
checkpoints with no other change of format.

The starting design had compaction keep the dots inside a gap. That was not enough: every union of contexts dropped the dots
that its limits covered, in the client too. Now only a node's compactor drops dots.

## Wrong guesses

- *The origin aborts its undecided writes when it opens the gap, and followers commit theirs.* In 4 of 1,200 seeds a log batch
  then removed one of two copies of an acknowledged write; in the one that was traced, it was this abort. They now stay undecided.
- *Such writes can wait in the list of blocked writes.* A lookup by position skips that list, so a session that named one
  read an older version after the gap had closed. This was on main for half an hour, and failed about 1 seed in 1,000.
- *An undecided write can simply be hidden.* A frontier that had passed it, by a fence or by the simulator's adversary, had
  already replaced its dot. The guard now refuses the key instead. That costs a sole survivor the keys that it was writing when
  it crashed together with all its peers.
- *Send the whole gap table when it changes.* A full restart of 1,008 nodes changes it at every node in every tick. A stack sample
  of the simulator showed the merging; envelopes now carry changes.

## Result

On 12 node processes, the writer's read of 100 lost keys is refused, and all three replicas return the new values at the first
check, 5 and 6 s after the heal (two runs). Removing the gap, the table's check in `coversDot`, or the rule on an unanswered
member's appends each fails `RestartGapTest`.

## Limits that cover a lost write

A frontier can pass a write before the rollback, and replace its dot. Such a token was refused only because it was also past the
watermark of the member that had acknowledged, or because a peer still knew that frontier. Neither holds if all nodes that knew it are
down, and that member was capped or its stream reached the others. The default mix showed this once in about 600,000 seeds.

| option | why not |
| --- | --- |
| replace no dot that only the origin and capped members hold | A compactor does not know who holds a write. `F|p` also lowers the holder's limit to before it received the write |
| let F pass a position only with a quorum of witnesses that every restart intersects | With five groups and two down, two such quorums share only the origin. Either F stops or a restarted node cannot write |
| refuse tokens that exceed any cap of F | Misses a frontier in which the origin was the only node with streams and no cap (seed 40000034) |
| a second limit for each origin, which stays at an unanswered gap | Exact, but one more cap in every token for each restart beside a dead peer |
| treat a limit inside the gap as a dependency on all of it | chosen |

The first four were compared on paper. The last needs all other tokens to avoid those limits, or an ordinary restart would refuse a
shard for the whole outage. They had two sources: F itself, which trails the end of the gap by its usual lag, and `F|p` for a row
from the downtime. A restarted node therefore stays capped for that lag longer. Without an open gap each check is a search of an empty array.

`HIDDEN_ROLLBACK` gave 11 stale reads in seeds 40,000,000 to 40,005,999 before the change, and 1 after it. 20,000 seeds of the default
mix and 6,000 of `INTERRUPTED_SURVIVORS` had no violation. A first version let a later copy of a range replace its `maxLimit`. F then entered
the range, and 4% of the latter seeds refused a shard for the whole outage.

A related fault needed no absent member. The origin lost a requirement that F had passed and no peer had received, and its first heartbeat
passed it while the target was still undecided. A node whose limit is above its disk now waits until all members have the other streams up to there.

## The 0.1.0 client

It drops each dot that the limits cover, also when it decodes a reply. No encoding protects a dot: a higher position would raise the
client's versions, and a cap on an alias of the origin ends at the first union. So on its connections a write returns the request's
limits, and a read whose limits would pass a dot inside a gap is refused (`LegacyReplies`). A dot that a live replica holds is handed
off within a round trip and the frontier's lag, so lasting refusals affect only sessions that depend on an unreachable write.

## Undecided writes at a sole survivor

Origin O restarts alone with an undecided write w. A token covers the position of w by its limits and does not list it. O has the same
disk and receives the same messages in both of these executions:

1. No peer received w. The token took its limits from a later frontier. If O shows w and then loses its disk, the session has read a
   write that no replica ever holds, and later reads an older version.
2. A peer acknowledged w, the peers resubmitted it and fenced O, their frontier replaced the dot, and they failed together with
   all nodes that knew that frontier. If O hides w, its writer reads an older version.

So O can neither show nor hide w. Hiding would be safe only if no frontier could pass w before O decides it, which forbids fences, and
fails for a disk copied while w was in flight. Keeping F below w instead leaves O capped, and so without writes in all of its shards.
Release 0.1.0 served the key because it logged each decision before the reply; the refusal is the cost of
[one batch for a write](one-batch-write.md). The oracle counts it as avoidable, and accepts it only for the key of w and such a token.

## What remains

Of 50,000 seeds of `HIDDEN_ROLLBACK` from 40,030,000, 16 failed. They ran before the availability oracle was added to this scenario, which changed its executions.

| cause | seeds | effect |
| --- | --- | --- |
| cluster time is used again | 8 | 5 stale reads, 1 lost write, 1 destroyed copy, and 1 difference that only anti-entropy repaired |
| a client merges tokens | 2 | stale read |
| a lost requirement | 1 | stale read |
| a member with rows inside the gap also lacks a range | 5 | The gap stays open, and the range stays refused. Four reported it as lost |

Old volumes are now [detected at the start](bugs/l2_image_and_wipe.md), and so are [images of a whole machine](bugs/w2_old_disk_merged_token.md#what-the-evidence-detects) that are restored without a reboot. For the other images, [stamps](bugs/w2_old_disk_merged_token.md#stamps) and a [barrier](bugs/w3_old_disk_lost_requirement.md) have since closed all but the first of the following.

**A witness that lacks a range.** In the seed that was traced, the witness's block was damaged before its peers had merged its rows inside the gap. They do not
supply that range, because it may hold the only copy of a write, and a replica that lacks rows adds nothing to a gap. The old disk and the block are two lost
copies, so reporting the range as lost is right, and the scenario should not require a recovery without `accept-loss`.

**Time.** A gap ends at the present. If all reachable nodes restart with their clocks behind, they use the time of the lost period again
([cluster time](cluster-time.md#time-that-only-lost-disks-had-logged)), and a lost write can lie above the gap. Waiting for all members
after a start from wall clocks would close this, and would break P4 after every full restart with a dead node. A margin only makes it rarer.

**Merges.** A union takes the higher limit. If a client merges a token of the lost period into one that is past the gap, before a node that
knows the gap has seen it, the result equals a token that never depended on the lost write. Overlapping requests of one session merge their
replies in the same way. No node can refuse the one and serve the other, so closing this needs the second limit or a closed stream. The window
ends when any node that knew the old frontier returns. The 0.1.0 client also loses explicit dots in such a merge.

**Requirements.** If all members answer, the origin waits for the other streams only when a known frontier is above its disk. That frontier
can be on nodes that are down. Waiting after every restart should close this; its cost in restart time and under failed links was not measured.

## Details: Gaps

A rebooted node cannot tell whether its whole machine, with the [batch counter](../docs/protocol.md#remounted-volumes), is an old image. A peer that has more of its stream proves that it is. If a member
of the shard has not answered, the stream resumes with a **gap** from its last decided position to the present
(`StreamResumer`, log events `gap_opened` and `gap_closed`). So does a stream that has undecided writes.

- A replica does not claim to hold a dot inside a gap unless it has received that position.
- F carries all open gaps (`GapTable`), and does not cover a dot inside one. Tokens do not carry them: the dot stays explicit.
  For the same reason a union of contexts never drops a dot.
- A replica follows the stream of a member that had not answered only after it has that member's entries inside the gap.
- An undecided write is never aborted. Sessions that list it see it; other sessions that cover its position are refused its key.
  It commits as soon as a member in another group has it too.
- Imported items with a sort key are the exception, since a `DEL` may have relied on a fence that passed them (`UndecidedImports`). Such a stream resumes
  once a member that has promised nothing has them. If the members have promised, it waits for all of them, and aborts the writes up to the last item that none has acknowledged.
  While a member is down, it also resumes once another attempt of each item, such as a resubmission, has settled with the same version.
- A node whose limit in any known frontier is above its disk's watermark, and above any fence, waits for all members instead.
- A fence does not stop a requirement. A context that has reached the fenced part of a gap is therefore checked as if it had the other streams up to there too.
  That part ends where the stream of a failed member does.

A token can also cover a lost write by its limits alone, if F passed the write before the rollback. Its limit for the origin then lies
inside the gap, above the disk's last position and above every fence. No other token has such an **unverified limit**
(`UnverifiedLimits`):

- F passes these positions in one step, and `F|p` is rounded up to the end of the gap.
- A node adds a shard dot to any context that has one, before it unites it with another. The session, and the readers of its
  writes, are refused that shard until the gap closes.
- A node whose own F had such a limit, or that copies rows with one, publishes that the disk was old. So does a node whose F, or whose source of rows, had passed the gap without knowing it, if cluster time may have restarted since the gap's start. The shard then refuses every session that is past that disk.

A union or reused time can move such a limit past the gap. Each reply therefore has a **stamp**: the node's time origin and the end of its last open gap with unverified limits.

- A union keeps the limits of operands with different stamps (`Provenance`) until a node whose frontier covers them has checked them (`ContextStamper`).
- An operand with another time origin is refused the shard if it is past the origin's disk and its node may not have known the gap (`ClockEpochs`).
- A gap carries the time origin under which it was opened, for the nodes that missed that restart. A gap without one is assumed to follow a restart.
- A context without a stamp counts as one with another time origin.
- A node whose time has restarted inside a gap adopts a higher time origin only from a node that knows that gap.
- A node whose log is stalled names no time origin for the part of its site's past that it has only heard of.

If cluster time has restarted below the lost period, the gap ends below entries that an unanswered member already has. That member detects it
(`ForkDetector`), copies the shard again, and then [offers](../docs/protocol.md#remounted-volumes) its rows and writes to its peers.

When all members have merged their entries (`GapMerge`), the gap closes, and the lost writes are back.

They may not be if another member has lost its copy, or has rebooted too (`RebootFlag`). Its answer verifies nothing, so the stream resumes with a gap. The table keeps the positions that no member has received or fenced as **skipped ranges**
(`SkippedRanges`; [bounded for each stream](bugs/evicted_skipped_range_reads_stale.md)). A token with a dot or an unverified limit in one keeps that position as a shard dot, and gets `DATA_LOST` for the shard's keys that have not been rewritten (`LostWriteCheck`).
