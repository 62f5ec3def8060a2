# Imported hashes

## Problem

An import wrote a hash's header as a plain row. A header stands for all fields, so the file's header deleted stored fields, or replaced the only record
that stored fields had expired. Without one, imported fields inherited the expiry of an emptied hash. Independent testers (models) found all three.

## Rule

An imported hash acts as `HSET` and `EXPIREAT` at the import's start, and one that had expired by then is not imported.
The command skips the latter (`ExpiredHashes`). For all others, the origin derives what it writes from the stored header (`ImportedHashes`).

| row | stored state | the origin writes |
| --- | --- | --- |
| header | an expiry that passed before the start | the file's expiry, and the stored `clearedThrough` |
| | an expiry that has passed since | `clearedThrough` just below the import's versions. If a later write has expired too, the stored expiry's |
| | an expiry between the frontier and 300 ms from now | nothing: `REPLICA_BEHIND` |
| expired header, sent only by an import in parts or a restore | a live field from before the start | nothing |
| | none | `clearedThrough` at the import's last version, which masks the fields of other parts |
| timer | an earlier timer | nothing, so that the sweep of masked fields stays due |
| field | an expiry after the start, and no field | first a header without the expiry, at the import's lowest version. After a removal since the start, that version [marks the hash as emptied](bugs/import_ends_expiry_of_hash_emptied_after_start.md) |

A derived header has the checksum of its own value in its version, so two attempts that derive different values converge.

## Options

All but the chosen one were rejected on paper.

| option | result |
| --- | --- |
| each field gets the hash's expiry as its own, and no header is imported | `TTL` would be -1, and `PERSIST` or a later `EXPIRE` would not save the fields |
| a transaction sets the expiry | V4 refuses it for the import's first minute, it needs all replicas but one, and its result would not lose to later writes |
| the file's expiry applies only to a hash without other fields | A put during a migration would make the imported fields of a session permanent |
| a header masks a range of times | A new format for every reader. A header would need one range for each import |
| an export repeats the hash's expiry in each field's line | Added later, for [split hashes](bugs/split_expired_hash_joins_newer_hash.md) |
| **the origin derives the header** | No new format, and it works for existing exports |

## Emptied hashes

An expiry ends when its hash is empty, so the file's expiry applies only if the hash has had a field ever since the start. The rows keep no history:
`HDEL a`, `HSET a` leaves the same as `HSET a`. A **witness**, a live field that is unchanged since the start, is a proof. Without a proof the import refuses.

| step | who | what |
| --- | --- | --- |
| 1 | `HeaderWriter` | writes a slice's fields, and then its headers |
| 2 | the origin | writes a provisional header, whose expiry [cannot pass](bugs/import_expires_hash_after_hdel.md#an-expiry-that-passed-before-its-confirmation), beside a witness, or into an empty hash, whose next put ends it. It replaces an older pending expiry for good, since a put into the emptied hash would have ended that one |
| 3 | `HeaderWriter` | waits until all nodes show the header, and then until they show the puts that have missed it. It sends the header again, with a higher version (`HeaderVersions`) |
| 4 | the origin | confirms it by the same rule, with the real expiry, or withdraws it and refuses |
| any | the origin | refuses a witness, and the header beside one, if a transaction has ended the expiry of the "empty" hash since the start (`EmptiedHashVersions`) |
| any | the origin | searches fields [without the frontier's caps](bugs/import_expires_put_of_crashed_replicas.md), so it refuses while unreachable replicas may have writes |

| option | result, on paper |
| --- | --- |
| no witness: leave the hash permanent, silently | wrong for a hash whose fields were only rewritten |
| each `HDEL` records its time in a reserved row | exact, but every `HDEL` becomes a batch, with a partition dot |
| a put into a hash that looks empty records that | needs a search for each put, a rule in transactions, and knowledge of the hold, which arrives late |
| all headers after all fields of the file | hashes outlive their expiry until the import ends, and for ever after a cancellation |
| only step 2 | a delete and a put within about a second of the header are missed |
| a late field restores the ended expiry | that expiry may have passed, and would delete later puts |
| a part's first header waits for the earlier parts | parts could no longer run in any order |
| an export writes a hash as one line | `split` could not cut it, but the file would not be JSON Lines |

## Cost

One more lookup for each imported field, and a search for a field if the stored hash has an expiry. The command keeps the key of each expired hash in memory. Not measured.
