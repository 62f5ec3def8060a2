# Connections between nodes

## Problem

The protocol tolerates lost messages but not reordered ones within a lane, even across reconnections and restarts.
Frontier reports
must not wait behind 4 MiB values. A peer can be slow, or vanish with no reset.

## Order across connections

| option | outcome |
| --- | --- |
| The newest accepted connection closes the older one | Wrong by itself: a delayed hello lets an abandoned connection replace its successor and deliver old messages |
| Number the connections | Needs a counter that survives a wiped disk, or a trustworthy clock |
| **Send nothing until the hello is acknowledged** | A connection that carries messages was accepted before its successor was opened. A late hello costs only a reconnection. One more round trip per connection |

Frontier, replication and catch-up messages have a connection each, so order holds only within a class. A hello with a
new incarnation closes all three, because a node's status promises that nothing more is accepted from earlier ones.

## Dead and slow peers

TCP keepalive does not run while data is unacknowledged, and `TCP_USER_TIMEOUT` exists only with epoll and cannot see an
emulated partition. The receiver therefore acknowledges twice a second, and the sender replaces a connection after two
failure timeouts. Output beyond `peer_buffer_bytes` is dropped, never queued: catch-up repairs the gap, and sends only
the newest version of each key.

## Emulation

Delays were first planned as a Netty handler. That loses what is in flight when the sender dies, because closing a
channel dismantles its pipeline. They are a decorator of a small stream interface instead, which also puts them above
TLS. The first frame selects the link and then crosses it too; otherwise a hello, and the requests behind it, would pass
through a partition.

A peer's acknowledgments belong to the link that they acknowledge. On a real network a one-way loss ends both directions
of a TCP connection; here the other direction keeps working, which is the harder case for the protocol.

## Details: Failed links

When two peers stop hearing each other, although the aggregators hear both, they probe paths through other nodes, and then send all their messages through the
first relay that works (`PeerRouter`, log event `route_changed`). Each direction has its own route. This takes about half a second
and two round trips, and nobody is capped. A relay is in the region of an end, or in one that every keyspace of both ends allows, also while a keyspace moves. It is given up when a new map excludes its region.

Nodes that share no shard have such a route while they exchange messages, and for 3 s afterwards: for a handoff, a witness's list
or the site's session. Direct probes then fill the intervals between their messages. If no member answers the requests for a handoff
for 3 s, the dot counts as unreachable, and the writes that depend on it are stored with it.

A node's reports to its aggregator take such a route too. The aggregator resends the set of live nodes to a node whose reports
have stopped, and after 250 ms of that the node searches for a relay (`ReportDeliveryMonitor`). Views are not relayed: a node that
receives none becomes an aggregator itself.

For 3 s after a peer has stalled, its link counts as failed only after 1 s of silence, unless the peer is heard through a relay. With more than 64 nodes, relays come from
the two nodes of each site at the sender's relative index, which bounds their connections.

If no single relay connects them, the lags decide which members are capped.

## Details: Peers

- The sender sends nothing before the first, and by then the receiver has closed that lane's older connection and all
  those of an earlier incarnation. Messages of one lane may therefore be lost, but are never reordered or duplicated.
- The sender replaces a connection whose data is unacknowledged for two failure timeouts.
- Connection attempts back off to 250 ms. A hello from the peer ends the backoff.
