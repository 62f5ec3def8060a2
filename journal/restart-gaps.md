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

## What remains

A context can cover a lost write by its limits alone, if a frontier passed that write. It is refused because it is also past the
replicas' watermark for the member that acknowledged the write, or because a peer still knows that frontier. Neither holds if
every node that knew the frontier is down, and that member was capped in it, or its stream reached the others while the origin's did not.
The simulator found the first variant once in about 600,000 seeds. Closing
this needs one of the first two options. The 0.1.0 client still drops covered dots when it decodes a reply.
