# Redis keys that only resemble a prefix

## Problem

`alice@example.com/profile` was read as keyspace `alice` with home `example.com`, and refused with `UNKNOWN_HOME`. No stored key may move, now or when a site is added.

## Options

All are reasoned; only the last was built.

| option | result |
| --- | --- |
| a prefix only if its keyspace is listed | Moves the stored keys of every unlisted keyspace |
| a prefix only if its home is a site | Adding the site `eu9` hides every stored `x@eu9/y`. A node with an older map then writes `carts@eu9/alice` where no other reads it |
| the same, and `topology apply` scans for such keys | It needs a scan of the whole `redis` keyspace, and a fence against writes during the scan |
| place unknown homes like keys without a home, and move them when the site is added | Refuses nothing, but changes the ring of a locator in every component. Rights on the keyspace `redis` would still not cover the key |
| no dot in any home | Moves the keys of a cluster that has a site `eu.west` |
| **reserve the names that a later site can have** | Chosen. A home with a dot, or that starts with no letter, is text unless the cluster already has that site, and no such site can be added |

## What remains

`root@localhost/x` and `react@latest/index.js` are still refused, like the misspelled home in `carts@eu7/alice`.
