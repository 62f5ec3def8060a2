# Where the protocol departs from the starting design

The starting design had been checked in a small model with one node per site, unbounded tables and a shared-memory
log. These are the places where writing it for real sockets, disks and 1,000 nodes changed a rule. The first group was
decided on paper; `simulator-findings.md` has what the simulator then found.

## Log first, apply after

*Problem.* "Everything that a node announces is durable first" touches acknowledgments, watermarks, reports, decisions
and the frontier. Applying changes at once and holding back each kind of output needs a durable and a volatile copy of
every field.

*Choice.* Every change is a log record, applied only after its fsync, by the same code as replay. Memory then equals
the disk, and no output needs a gate. The cost is one fsync of visibility at each receiver (1 to 3 ms against a one-way
delay of 15 ms or more).

## One transfer instead of relay from the log plus catch-up

*Options.* (a) Relay from log files, with an index by stream and position. (b) Keep settled entries in memory for a few
seconds for relay. (c) Send state: unsettled entries, changed rows, watermarks.

*Choice.* (c) alone. A live peer is never behind the frontier, so what it lacks is still in the unsettled table, and a
relay is a transfer with no rows. The log is never read except at start. Aborts need no list: an undecided entry that
the sender has decided and does not send was aborted or has come as a row.

*Wrong first guess.* "Send rows changed since the receiver's lowest watermark" resends the whole outage on every relay,
because a dead origin's watermark is old. Each stream now records the highest position that it has settled, and rows are
sent only for streams where that is above the receiver's watermark. That in turn needs two rules: a write above
`complete` never settles, even if a requirement shows that it is committed; and rows carry the sender's bounds, because
a row from an interrupted transfer can replace an entry with a higher position.

## Purge horizon from checkpoints, not from `complete`

The design dropped superseded entries on arrival so that a deleted value cannot return. That costs a store lookup for
every replicated write. Taking the horizon from the position that every replica has *durably settled* makes the lookup
unnecessary, and also covers replay, which settles entries a second time.

## One live set instead of "left out" and "capped"

The design kept two flags per node, each with hysteresis, computed from every node's full vector of watermarks. That
vector cannot be aggregated per site. Here a node reports one context, leaves by its own decision, and caps are simply
the watermarks of the origins that are not live.

The cap is the lowest watermark among live replicas, not F's value at the stall. It is then at least any frontier that
a failed site handed out, so the rule that lets a write raise a cap is not needed.

## Epoch in the context

"Every replica must know of a new origin before its watermark passes that origin's first position" would need a
handshake with replicas that may be cut off. One byte in the token does the same locally.

## Multi-get termination

*Rejected.* Repeating reads at the frontier: two hot keys at replicas with different frontiers invalidate each other
forever. Reading at a future timestamp: it waits a WAN delay on every multi-get. Pinning versions per key: a hot key
under continuous multi-gets never settles.

*Choice.* A node that has served a snapshot read in the last 30 s settles one second late, so that the repeated read
finds the old version. Nodes that serve none pay nothing.

## Not built

Sending the hashes of changed keys ahead of their values, to shorten the window in which a returning replica refuses a
whole shard.

## Details: Read

With the session's context C:

1. **Guard** (`ReadPrecondition`). For each origin, `complete` is at least C's limit. The replica has received each dot of the
   key that C lists or that a requirement covered by C names, unless it returns a newer version. A scan checks the dots of its
   partition, and their digests tell which are overwritten or outside its range (`MissingWrites`). Otherwise the
   request waits up to 100 ms, and then the client tries the other replicas. A replica that lags F answers only when
   no other can, and then never with "not found".
2. **Gate** (`VersionSelector`). With V = C united with F, a committed version is visible if V contains its dependencies' limits,
   and each of their dots is listed in C or is at or below V's timestamp. The newest visible version at or below V's
   timestamp is returned, or a newer one that C lists. While C has fewer than 8 dots, any newer visible version is
   returned, which makes most writes visible on arrival.
3. **Inheritance** (`ReadResult`). The reply's context adds the version's dot and dependencies; for a settled version,
   `F|p` at its stored position; for an absent key, F up to the purge horizon. Each dot that F covers is replaced by
   `F|p` (`ContextCompactor`).

When F covers a committed version and its dependencies, it is **settled** (`Settler`): moved from a bounded table in
memory to the version store, with one position in place of its metadata. Nothing queues behind a hidden write. A full
table refuses client writes. At 2.5 times that size, including the settled writes that a checkpoint in flight or a full store
still holds, the node refuses appends, and while its store is full too it starts no transfer.

## Details: Listing and change feed

A **listing** reads each partition's stored rows up to its first item (`PartitionLister`). The guard covers the whole range. A partition with
unsettled writes is left to a scan by the client, which also merges the shards in key order (`PartitionListing`).

A **feed** lists changed keys, and reads each as a stable get of the consumer's session (`FeedService`). A shard's cursor has a position P: each
write up to it has been delivered, or a newer version of its key will be. Only a replica that has settled P serves it.

| Source of the keys (`ChangedKeyLister`) | When |
| --- | --- |
| the replica's `ChangeRing`: merged rows, and unsettled writes that F covers | it still has the cursor's offset, or every row above P |
| the store's change index | otherwise |
| a scan of the shard | for a full copy, or if no replica's index reaches P |

At the start of a pass the replica notes the position that it has settled and F has passed, and P rises to that at the end. Tombstones stay for the
keyspace's retention below the purge horizon, and a page is refused if P is lower after it was listed.

## Details: While an origin is down

Survivors relay its stream to each other, and resubmit its undecided writes as retries, because it may have
acknowledged some (`Resubmitter`). A resubmission may exceed the maximum version age, since the purge
horizon stays below its version until every replica has settled it (`ResubmissionBarrier`). An imported item of a deleted partition is resubmitted as a tombstone.

Committed dots above the cap remain in tokens and dependencies. Each is **handed off**: a live replica that holds it
appends a **requirement** that names it to its own stream. Once F covers the requirement, `F|p` replaces the dot. A
replica that lacks the named write refuses that one key to contexts that cover the requirement.

A dot that no reachable replica holds stays explicit, and is stored with the versions that depend on it, so only
sessions that depend on it are refused. Above 32 such dots, those of shards with no live replica merge into one **shard dot** per
stream, which refuses the whole shard. The others merge only if a write has more than 192, or a token has no room for them.
