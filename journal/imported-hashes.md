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
| field | an expiry after the start, and no field | first a header without the expiry, at the import's lowest version |

A derived header has the checksum of its own value in its version, so two attempts that derive different values converge.

## Options

All but the chosen one were rejected on paper.

| option | result |
| --- | --- |
| each field gets the hash's expiry as its own, and no header is imported | `TTL` would be -1, and `PERSIST` or a later `EXPIRE` would not save the fields |
| a transaction sets the expiry | V4 refuses it for the import's first minute, it needs all replicas but one, and its result would not lose to later writes |
| the file's expiry applies only to a hash without other fields | A put during a migration would make the imported fields of a session permanent |
| a header masks a range of times | A new format for every reader. A header would need one range for each import |
| an export repeats the hash's expiry in each field's line | Would fix [split hashes](bugs/split_expired_hash_joins_newer_hash.md), but only in new files, which release 0.4.0 could not import |
| **the origin derives the header** | No new format, and it works for existing exports |

## Cost

One more lookup for each imported field, and a search for a field if the stored hash has an expiry. The command keeps the key of each expired hash in memory. Not measured.
