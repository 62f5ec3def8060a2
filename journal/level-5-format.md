# The format of feature level 5

## Problem

Expiry and transactions need an expiry and a revision in requests, replies, log records, peer messages, stored rows and backups. Plain puts and gets must keep their
bytes, and old data must decode unchanged. Earlier additions hid in other fields, such as stamps that are encoded as caps.

## Options

| option | result |
| --- | --- |
| trailing fields | Rejected on paper: rows and entries are elements of lists, with no length of their own |
| a second type for each message and record | Rejected on paper: it doubles every codec that carries a row |
| flag bits in the timestamp | Rejected on paper: a timestamp with those bits set cannot be encoded |
| **tagged fields before the version** | Chosen. A tag is a first byte that no accepted timestamp has, and one pair of functions serves all formats |

A stored row cannot have a prefix, because RocksDB's `max` orders rows by their bytes. An extended row has its revision, with the top bit set, where a plain
one has its position. It therefore sorts after the plain row of the same timestamp and id.

A node of level 4 refuses a hello of version 3. The hello therefore still says 2, and offers 3 in a trailing field that such a node skips.

`TaggedFields` carries optional integers in a replica's status and a keyspace's settings. A node keeps tags that it does not know. A keyspace has the tags 1 and 2 (`FeedRetention`).
