# Answering a write before its decision is logged

*Problem.* A write passed three log batches: the entry at the origin, the entry at a follower, and the decision at the origin.
`node-speed.md` kept the third, because a restart aborted undecided writes.

*Choice.* The origin replies when the acknowledgment arrives, unless the batch in flight has an abort. Peers still hear only
logged decisions. A restart aborts nothing: a stream with undecided writes resumes with a gap, even if all members answer, and
the writes commit once a second group has them.

*Options for a replayed write.*

| option | fault |
| --- | --- |
| commit it at once | it may have one copy, so a session could read it and then lose it with that disk |
| abort it if no member has it | the member that acknowledged it may have lost its disk |
| abort it if a fence covers it | a follower that passes the gap by a transfer does not see the abort, and commits alone |
| keep it undecided in the gap | chosen; see `restart-gaps.md` for the guard |

A write that no member acknowledged can therefore commit inside a fence. Its dot stays explicit until all replicas have closed the gap.

Sending an entry while it is being logged was not tried. The gain was not measured here by itself.
`UnloggedCommitTest` stalls the origin's disk after the entry, so its replies show that the second batch is off the path.
