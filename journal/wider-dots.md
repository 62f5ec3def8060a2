# Wider dots

*Problem.* A dot had 6 bits of its sort key. A replica that lacked the write had to refuse every scan of the partition, even after the item
was overwritten, because the dot might stand for an item that it had never seen. Witnesses' lists named whole partitions. Together these were
18.7 avoidable refusals in 100,000 simulated operations; the target is 1.

## What the dot carries

| Option | Why not |
| --- | --- |
| the sort key | up to 1 KiB a dot |
| a prefix of it, which would also exclude ranges | real sort keys share long prefixes, such as times |
| the digest only once a write is stranded | only the writer knows the key, and it may be gone by then |
| **48 bits of a hash** | chosen |

A wrong match would be a stale read, so the hash is seeded with the write's position: an application's user cannot prepare a collision, as
with the locator's CRC. A digest cannot say that a key is outside a range. The replica therefore looks for it among the partition's first 10,000 keys.

## The encoding

A flag in the dot would need a new version of tokens and of the wire, and a client of 0.1.0 could not import the token of a newer one during
an application's rollout. That release drops a cap with no origin, so each digest is written as one: 8 bytes, or 2 for the empty sort key.
Its decoder was run on the bytes of `SortKeyDigestTest`.

A cap's position must not be negative, so under the timestamp 0 of a new session a digest took 11 bytes, and `TokenSizeTest` failed.
Nodes now raise such a timestamp to 2^48 microseconds, in 1978.

## One rule for tokens and witnesses

Lists now carry dots, and `MissingWrites` treats those of tokens, requirements, gaps and lists alike. The separate test for a changed partition is gone.

*A wrong answer on the way.* The first version took a listed write at or below `complete` for shown. After a restart, the origin's own
undecided write is below `complete`, inside a gap, and hidden. One of 60,000 seeds read the older version; `WitnessTest` has the script.

## Result

| default mix | judged operations | `stranded_write_in_partition` | `frontier_covers_stranded_write` | avoidable in 100,000 |
| --- | --- | --- | --- | --- |
| before, the outages of 120,000 seeds | 39,575,257 | 6,829 | 572 | 18.7 |
| after, 60,000 seeds | 19,694,455 | 33 | 96 | 0.66 |

Digests and lists of dots were not measured separately. The classification changed in two ways:

- A stranded write in the token no longer explains a refusal once a newer version has settled. Refusals explained by the token fell from 48 to 1.8 in 100,000.
- A scan or multi-get can meet a result that depends on a stranded write of another of its keys. Its next round carries a token that covers
  that write, so the table leaves these 3.6 in 100,000 out. They were part of the 18.7. Avoiding them would
  mean keeping overwritten versions for the whole outage. A review then noted that the other results' limits come from the frontier, so only a
  true dependency now counts as unavoidable. [Verification](earlier-verification.md#the-simulators-result) has the rate under that rule.

What remains is mostly the rule that a replica never answers "not found" for a key that it knows to have been written.

## Details: Tokens

| part | bytes |
| --- | --- |
| format version and flags, cluster id | 5 |
| context: timestamp, map epoch, counts | 10 |
| [stamp](../docs/frontier.md#gaps) | about 7, and 2 to 10 more beside writes or a restarted node |
| after a merge of tokens from before and after a restart, until the next request | about 70 |
| each write that not all live replicas hold yet | about 14, or 20 with a sort key |
| each group of failed nodes | about 8 |
| the session's start time | 6 |
| the timestamp of an indeterminate write, if it is above the context | about 3 |
| CRC32C, or key id and HMAC-SHA256 truncated to 96 bits | 4 or 13 |

An exported token has under 1,024 characters; only that of [`SESSION RUN`](../docs/redis.md#a-token-for-each-user) can be longer. A session with more than about 50 writes
that are not replicated everywhere yet, or 35 with sort keys, does not fit, so `exportToken()` then waits for them: normally under half a second, and at most 3 s. `exportTokenAsync()`
does not block. If that many writes stay unreachable in an outage, the token names their shards in place of their keys,
and the resumed session is refused those shards until the heal. If the session still does not fit, as when no node is reachable, the export fails with the
retryable error `TOO_MANY_DEPENDENCIES`; keep the session and export it later.
