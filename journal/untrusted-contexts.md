# What a client's context may do to other sessions, and how large a token may be

## Problem

A context with more than 32 dots that no reachable replica holds made the node force their handoff, which refuses those
keys to every session. `InvalidContextTest` reproduced it: 33 invented dots of a node that is down, sent by a client that
uses only another keyspace, left a fresh session with `REPLICA_BEHIND`. The decoder accepted 4,096 caps in a request and
in the log alike, although a node adds the frontier's caps in between.

Tokens had no bound at all. Each get of a multi-get saw a short context, and so each took a version above the frontier.

## Who may force a handoff

The options were compared on paper; only the last was built.

| option | verdict |
| --- | --- |
| authenticate contexts | Clients unite contexts themselves, so each dot would need its own signature, which doubles its size. Released clients could not carry it |
| never force; merge into shard dots | A shard dot refuses a whole shard, and spreads to everyone who reads the session's later writes. One hot key would turn 33 refused keys into refused shards for most sessions |
| force where the user has the write right | The protocol would need the user's rights, and the Redis port reaches other nodes with the node's identity |
| **force only in a write, and only in its keyspace** | Every port has checked that right already. Dots spread only through writes, so that is also the only place where forcing pays |

The price: unreachable dots of a keyspace that the session does not write stay explicit. Past 192 in a write, or about 55
in a token, the streams with the most dots become shard dots.

Checking node ids against the map was dropped: a cap can outlive its node's entry in the map.

## The token's bound

| option | verdict |
| --- | --- |
| let no operation complete while the session is too large | Limits one session to about 55 writes per lag of the frontier, also if it never exports |
| raise the timestamp over the dots at once | If the frontier stops just then, the session exceeds a cap for the whole outage |
| **wait at the export** | Costs only sessions that are too large, and only when they export |

The export asks nodes to compact for up to 3 s, and then merges what remains into shard dots. Raising limits is the last
resort, for a client that reaches no node, a frozen frontier, or more than about 80 caps. It is safe, but it can cost
refusals, and a dot that it removes can no longer expose a rolled-back disk.
