# What a client's context may do to other sessions, and how large a token may be

## Problem

A context with more than 32 dots that no reachable replica holds made the node force their handoff, which refuses those
keys to every session. `InvalidContextTest` reproduced it: 33 invented dots of a node that is down, sent by a client that
uses only another keyspace, left a fresh session with `REPLICA_BEHIND`. The decoder accepted 4,096 caps in a request and
in the log alike, although a node adds the frontier's caps in between.

Tokens had no bound at all. Each get of a multi-get saw a short context, and so each took a version above the frontier.

## Who may force a handoff

The last two options were built; the others were compared on paper.

| option | verdict |
| --- | --- |
| authenticate contexts | Clients unite contexts themselves, so each dot would need its own signature, which doubles its size. Released clients could not carry it |
| force where the user has the write right | The protocol would need the user's rights, and the Redis port reaches other nodes with the node's identity |
| force only in a write, and only in its keyspace | Every port has checked that right already. But a session that reads a write inherits its invented dots, and forced them with its own rights at its next write (`InvalidContextTest`) |
| **never force** | Only sessions that depend on a dot are refused, which is what P3 says. It also removes a flag from the peer protocol |

The price: unreachable dots stay explicit. Past 192 in a write, or about 55 in a token, the streams with the most dots become
shard dots, which refuse a whole shard and spread with the session's writes. That had first ruled this option out. But
forcing began at 33 dots, about 430 bytes, and the token p99 in the main job's outage is under 90 bytes.

Checking node ids against the map was dropped: a cap can outlive its node's entry in the map.

## The token's bound

| option | verdict |
| --- | --- |
| let no operation complete while the session is too large | Limits one session to about 55 writes per lag of the frontier, also if it never exports |
| raise the timestamp over the dots at once | If the frontier stops just then, the session exceeds a cap for the whole outage |
| **wait at the export** | Costs only sessions that are too large, and only when they export |

The export asks nodes to compact for up to 3 s, and then merges what remains into shard dots. If the dots
still do not fit, it fails. It removes caps only if they do not fit by themselves, from about 80.

The first version never failed: as a last resort it replaced dots with higher limits. We thought that covering more writes
is always safe. It is not: replicas pass the gap of a rolled-back disk, and only a dot inside the gap makes them refuse. In
`GapTest.keepsLostDotInOversizedToken` such a token read the version before its own write. A shard dot keeps that proof.

`SESSION RUN` returns the exact, longer token in place of that failure. Its session ends with the call, so after an error the
application would go on with a token that lacks the call's writes.
