# The partition mask

## Problem

Only the Redis port applied a hash's header, and `DEL` and the end of an expiry were writes computed from a causal read.
Every other path disagreed with the port or raced it.

## Rule

One function, `PartitionMask`, decides which fields exist, from the header, the partition tombstone and the time.
