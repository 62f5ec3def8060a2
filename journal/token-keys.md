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
