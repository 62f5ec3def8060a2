# Token keys for each user

## Problem

The Java client signs tokens itself, so it fetched the cluster's keys. Any user, also a read-only one, could then sign an invented
dependency and present it as a cookie to another application, whose writes would carry it to all their readers.

## Options

All were compared on paper.

| option | result |
| --- | --- |
| nodes sign every token | A request for each export, and no gain: a node cannot tell an invented dependency from a stranded one, so it would sign both |
| public-key signatures | 64 bytes, on a token of 32 |
| keys for each user, and no token across users | Breaks the hand-over between services, which 0.1.0 allows |
| a list of trusted users | Configuration that the rights already imply |
| the Redis port keeps the cluster's keys | A user writes an invented dependency through the native port, reads it through Redis, and gets it signed |
| **keys for each user; trust follows write rights; the frontier replaces any other token** | Chosen. The format is unchanged, and no user can do more through a token than through a write |

A token does not name its signer. Its key id has one byte, so a node computes one HMAC for each 256 keys of other users.

## Details: Tokens

On a secured cluster, tokens are signed with the user's keys, and are valid on the Redis port and for other users too
([security.md](../docs/security.md#tokens)). Importing another user's token takes a request to a node, as does one that is more than 10 s ahead of the client's time, and the first import or export after a pause of 4 s; `importTokenAsync(token)` does not
block for it. Elsewhere they have only a checksum, unless you supply keys: `setTokenKeys(keys)` signs
with the first and accepts any of them. A token is not encrypted, grants no access, and holds hashes of recently used keys.

Tokens travel in cookies, so the Redis port and the Java client sign them with HMAC-SHA256. Each user has its own keys, which
nodes derive from the cluster's. A Java client fetches only those of its user. A token carries no rights, and is valid on both
ports and for every user.

**A token brings an invented dependency into a session only if its signer can write to a keyspace that the session's user can
read.** Such a signer could attach the dependency to a write as well.

| A token that is signed by | is |
| --- | --- |
| the importing user, a user whose writes it can read, or the cluster's keys | taken as it is |
| any other user | replaced by the part of the [frontier](../docs/frontier.md) that covers it. The import waits for that, normally under half a second and at most 3 s. It fails with `REPLICA_BEHIND` while the token depends on a write that no reachable replica holds |
| a removed user, or nobody | refused with `TOKEN_INVALID` |

A Java client fetches keys that are older than 4 s again before it uses them, so `--retain 0` takes that much longer there. If no node
answers, an import fails with `UNREACHABLE`, and an export uses the old key after 1 s. Once the outage is known, both take 0.2 s.

The Redis port signs with the cluster's keys for a user who may write to `*`.

A node refuses a causal context that is too large or from the future. It cannot tell an invented dependency from a write
whose only copies are down. During that outage, such a dependency makes reads fail only in sessions that have it in their
causal past: the one that sent it, and those that have read its writes, directly or through others. It never causes a stale read.
The [site's session](../docs/redis.md#the-sites-session) is shared by all users, so applications that distrust each other should use tokens.
