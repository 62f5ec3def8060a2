# The formats of feature level 6

## Problem

The rules for hashes, transactions, repeats, expiry and restores need new fields in requests, in the register and in holds. Release 0.4.0 must
keep working beside this one until `topology upgrade`, and its clients afterwards. A format cannot change once a cluster has written it.

## Formats

Each is written or sent only at level 6. An absent field means what it meant at level 5.

| format | encoding | purpose |
| --- | --- | --- |
| partition tombstone | the reserved sort key `ffff9d41c7e20803` | one row deletes all older fields of a hash |
| scan modes | the flags 8 (unmasked) and 16 (first field) of `Scan` | replicas apply a hash's header and tombstone |
| bounds of a transaction's attempt | request type 171, with tagged fields (`AttemptBounds`) | version floor, deadline and the call's start |
| a condition on the time | the condition type 8 and a time (8) (`Condition.TimeBefore`) | a script's commit fails if an expiry that it has set has passed |
| a step for an empty hash | the step type 12 (`Step.RemoveExpiryIfEmpty`) | ends the expiry of a hash without fields, whatever the number of its rows |
| results of a sweep | the step type 13 (`Step.BeginSweep`), and the version id `Long.MIN_VALUE + 1` | an import does not take them for later writes |
| header of an emptied hash | the version id `Long.MIN_VALUE + 3`, in a result or at an import's lowest timestamp | an import does not take it for a `PERSIST` |
| confirmation of an imported header | the header again, with one of the hold's 4,096 highest timestamps, or in a restore a reserved id | [puts that have missed it](imported-hashes.md#emptied-hashes) are checked |
| retained receipts | the reserved sort keys `ffff9d41c7e20804` and 16 bytes of the SHA-256 of the receipt's sort key. A first-field scan returns a receipt's magic number | a receipt outlasts its hash |
| a cached field will expire | the flag 4 of `Value`, which clients of 0.4.0 ignore | the Java client confirms such a value |
| deadline of a write | the flag 2 of `Write`, and 8 bytes | the time from which a time to live counts |
| keyspaces of a repository restore | the flag `1 << 13` in a hold's part count, and a list of names. Replies to commands omit it | a restore expires only its own keyspaces' cursors and proofs |
| cancellation of a repository restore | a digest in its hold, peer message types 16 and 17, and the task `cancel_restore` | [the replicas exchange their rows](bugs/cancelled_restore_leaves_replicas_different.md) before the hold ends |
| settled position of a directory backup | `format_version` 3 of `manifest.json` | a backup proves only the deletes of writes that it had |
| repositories with rows of level 6 | `format_version` 2 in the main store's `repository.json.gz`, and `max_feature_level` in an export task | the commands of release 0.4.0 refuse, or are refused |
| undecided writes in a backup | `has_undecided_writes` in a shard's cursor is true | the shard is scanned again once they are decided |
| refusals | the error numbers 17 and 18, in wire version 4 | a passed deadline, a conflict with a transaction |
| statuses of decisions | a byte with the bit 0x80 and flags before a decision or a change of the register; consensus message type 9 | [clean votes and validations](logged-votes.md), and the expiry that a decision extends (tag 1) |
| guards | the flag 4 in that byte, also before a register (`GuardFields`) | [plain writes that conflict with a decision](guards.md) |
| withheld acknowledgments | the tags 65,536 plus an origin's id, and the tag 21, of a replica's status | the first conflicting write of a stream; the time up to which a new or wiped member lacks guards |
| conflicts inside gaps | the tag 25 of a replica's status | [a failed write commits only after the result that replaces it](bugs/failed_write_is_read_before_its_transaction.md) |
| liveness notices | log record type 75, peer message types 82 and 83, and the shard id -1 in a report to the control plane | [a replacement waits for a node that has returned](bugs/replacement_removes_last_copy.md) |
| stranded dots | the sign bit of `closedThrough` in the gap table, and the site session's message types 10 and 11 | [a moved Redis client keeps its unreachable dependencies](bugs/move_drops_stranded_dependency.md) |
| copy numbers | log record type 65, and the site session's message types 8 and 9 | a lease grantor [detects a clone](host-state.md#a-clone-that-has-voted) of its directories |
| a site's version floor | a dot with the origin 65,535 and the locator `7fff9d41c7e20804` in a site's past (`FloorDot`) | a transaction wins over the failed writes of the site's other connections |
| a version floor below the context | a negative floor field in a token of format 2, also at level 5, since release 0.4.0 ignores it | [a transaction wins over its session's failed writes](bugs/token_drops_version_floor.md) |
| open extensions | the tags 22 to 24 of a replica's status: the earliest extended expiry, and the register's version | a member that has missed an extension withholds the old expiry |
| placeholder of a dropped extension | a decision with no voters and a quorum of 1 | its member withholds the expiry until the drop is chosen |
| exclusions | log record type 74, peer message types 80 and 81, and the tags 30 and 31 of a replica's status | a restart [skips a long-dead peer](exclusions.md) |
| awaited member | the tag 32 of a replica's status | a transaction's refusal names the node whose register a member still needs |
| closed ranges | the last byte 6 of a range | a shard's range [leaves the table](bugs/closed_gap_refuses_shard_dot.md) while another of its origin stays open |
| promised ballot | the tag 20 of a replica's status | an idle leader learns that it was deposed |
| retained skipped ranges | the last byte 4 of a range, its range epoch, and the flags 1 (without limits), 2 (hull) and 4 ([above a fork](bugs/returning_node_hides_lost_period.md)). An envelope of rows can have a base version | [no range is forgotten](bugs/evicted_skipped_range_reads_stale.md) |
| table files | RocksDB's format 6, and the empty file `store/level-6` | checksums cover the footer, the file and the offset |
| voters' observations | the admin commands `control.silence-starts` and `control.check-voters`, with JSON results | [a restarted voter keeps the start of a silence](bugs/voter_restarts_block_replacement.md); [a wiped node waits for the Raft group](bugs/sequential_wipes_lose_control_plane.md) |
| saved map | `cluster-ID-node-N-map` in the state directory: the map and its CRC-32C | the topology survives the loss of all volumes |

## Options

| option | result |
| --- | --- |
| the old partition tombstone's sort key | Rejected on paper: tombstones of level 5 would delete the fields that `HINCRBY` has created since, whose timestamps are a minute old |
| trailing fields of type 170 | Rejected on paper: a peer message embeds the request, and a new type needs no look-ahead |
| level 6 refuses clients of wire version 3 | Rejected: programs of 0.4.0 must keep working. They get the new refusals as `VERSION_EXPIRED`, after which they take a new version |

## Formats that later fixes need

These fixes of stale reads and refusals are designs, and the last column is reasoned from the codecs. None changes an existing format.

| fix | needs a format | how level 6 can add it |
| --- | --- | --- |
| a move of Redis clients between sites | no, if a new connection only waits for the frontier | the time of a site's departure would be a new `SiteSessionMessage` type |
| automatic replacement of a last copy | yes | [the time of a peer's return](bugs/replacement_removes_last_copy.md) is a new last byte of a range |
| reused cluster time | yes | [not known](bugs/returning_node_hides_lost_period.md): clients of 0.4.0 reject a stamp's third field |
| the limit that marked a rollback | yes | a new last byte of a range, followed by that limit |
| caps that are rounded down | no: a rounded cap is an ordinary cap | |

## What the fixes of 0.5.0 cost the main job

Release 0.4.0 and commit 2418d3ae ran alternately, three times each, on one otherwise idle machine of 32 cores. The job had 48,000 operations a second, half of the keys, 76 s, and an outage of 40 s. Each run had a new seed.

| | 0.4.0 | 2418d3ae |
| --- | --- | --- |
| operations per server CPU second | 11,994, 11,440, 10,703 | 12,067, 10,361, 10,862 |
| inside the budget | 96.4, 96.6, 96.4% | 97.1, 95.9, 96.7% |
| convergence | 3.9, 3.8, 4.2 s | 3.8, 4.3, 3.9 s |
| violations, avoidable refusals | 0, 0 | 0, 0 |

The median is 5% lower, and inside the range of 0.4.0, so these runs show no cost. The checkout workload was not compared.
