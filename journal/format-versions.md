# Formats that can evolve

## The problem

Every version had to match exactly: the client hello, the peer hello and the map. Any new field would have broken all
released clients and needed all nodes stopped. Clients also fetched the whole map for each epoch.

## Client versions

Requests may be pipelined behind the hello, so a client cannot wait for a negotiated version. Versions therefore only add
types, trailing fields and error numbers. Decoders need no version, and only the encoder of replies has one. Codecs per
version were the alternative, and would have duplicated every message.

We expected 0.1.0 to refuse a new client with `UNSUPPORTED_VERSION`. It decodes the hello before it checks the version, and
answered "5 bytes follow the end of the message". The client now translates that, and nodes skip unknown trailing fields.

## Peers

A wire version per connection and a separate feature level would be two numbers for one question, and a relayed or logged
message outlives its connection. There is one number: the hello carries a range of feature levels, and the map has the level in
use. An operator raises it. Raising it automatically would end the possibility of a rollback at the last node's restart.

## Fetching maps

| option | why not |
| --- | --- |
| a chain of deltas on each node | nodes skip epochs and restart, so a client's base is often unknown |
| the epoch of the last change on each shard | covers neither nodes nor sections, and enlarges the map |
| fetch only after `NOT_REPLICA` | each fetch is still whole, and a client learns of a nearer replica late |
| **chunks with content-defined boundaries** | chosen: no history, and independent of the map's fields |

With 1,008 nodes the map has 124,251 bytes in 170 chunks. The 11 epochs of one replacement in `ChunkedMapTest` cost a client
81,164 bytes in both directions, against 1.37 MB for whole maps. About 30,000 of those bytes are the lists of hashes.
