# Change feed and listing

## Problem

A search index could only be fed from a full export, a keyspace's keys could not be found, and the newest 20 items of a partition needed all of it.
A feed must survive the loss of its replica, splits and moves, lag under 1 s at p99, and cost plain gets and puts at most 2%.

## Feed

| decision | option | result |
| --- | --- | --- |
| what is listed | log records | Replicas order them differently, so a cursor would belong to one replica |
| | **keys above a position** | Chosen. Every replica understands a position, and it is still valid in both parts of a split shard. Versions can be skipped |
| who reads the values | the client, with gets | Two round trips beside the frontier's half second exceed the lag. By reasoning |
| | **the replica, as stable gets of the consumer's session** | Chosen. The feed has no rule of visibility of its own |
| when a key is listed | when its row settles | The first design. Settling trails the frontier by 1 s while there are multi-gets |
| | **also when the frontier covers its unsettled write** | Chosen. Only a consumer's read publishes those, so puts do not pay |
| a backlog | a store cursor for each consumer, as for a catch-up | It expires under a slow consumer, which then starts its pass again for ever |
| | **an offset in the change index** | Chosen. The node keeps nothing |
| deletes | hold the purge horizon | A shard has several keyspaces, and all would keep their tombstones |
| | **a retention for each keyspace** | Chosen. A generation counts its decreases, so that lowering and raising it cannot revive a cursor |

### What testing found

- A cursor that was opened in a new cluster had a position that is no time, and expired at once. Opening now waits.
- A page that ended early delivered its hot keys again in each later page, and filled small read queues. A key is now listed at its last entry, and a page has a window and a time bound.
- A wrong guess in the oracle: that a cursor within a long retention never expires. Scenarios step cluster time by up to a year.
- A Redis `DEL` writes a tombstone at a reserved sort key, which the feed delivered as a field that is not UTF-8. The simulator has no Redis port, and the first test over Redis compared only the mirror, which a surplus delete does not change.

### Simulator

About 4,950 seeds with consumers found no gap. Seventeen failed on a refusal or a hidden write of another operation; they were not repeated without the feed.

**A later sweep of topology changes found a gap** (seed 38100190 on 0f257a01). A hedged write has two entries. One replica dropped the first as superseded by the second, and the cursor
passed it while a restart gap kept the second unsettled. The next replica had stored the row at the first position, and did not list it. The wrong guess was that a row has the same position at every replica.
Only a newer version now supersedes an entry. The oracle asks for a write only at its last entry's position, so it needs that failover to see this.

After that fix, 500 more seeds had no gap, one refused transaction, and one false `LOST_WRITE` (`DEAD_NODES` seed 40998). There, a node was paused and replaced, and logged a write from before its pause
when it resumed. `PurgeChecker` now checks the write of a node that has left the shard when a member logs it.

| bug that was put in, to test the oracle | failures in 100 seeds |
| --- | --- |
| a hint is used at another replica | 49 |
| a position includes unsettled writes | 63 |
| the ring is taken to have every change | 56 |
| no cursor expires | 6 |

### Lag

`examples/Mirror.java` at `eu3`, with twelve node processes, WAN emulation and 500 writes a second, on a shared host at a load of 75 to 130. The lag runs from the start of a put; the ranges are over windows of 5 s.
The mirror of 13,559 items was exact after a power loss of both large groups.

| | median | p99 |
| --- | --- | --- |
| healthy | 522 to 578 ms | 676 to 821 ms |
| the window of the failure | | 2.0 s |
| the rest of the outage | | 863 to 890 ms |
| the window of the heal | | 3.2 s |

### Cost for gets and puts

Three nodes without WAN delay, at a load of about 130, with no consumer. Phases alternate at random between a keyspace with a feed and one without.

| CPU of the three nodes | feed | none | mean ratio of the pairs, with one standard error |
| --- | --- | --- | --- |
| a put, 157 pairs | 13.3 µs | 13.9 µs | -1.6% ± 2.3% |
| a get, 78 pairs | 2.07 µs | 2.02 µs | +2.1% ± 2.0% |

That cannot resolve 2%. A get runs no code of the feed. In a profile of 1,200,000 puts, the ring had 33 of 910 samples of Java code, which is about 2% of the nodes' CPU time without its garbage collection;
puts to the other keyspace had 9 of 935. Half of the ring's samples are cache misses when it evicts a key, which arrays of positions and sizes would avoid. A cluster without any feed skips the lookup too.

## Listing

A node decides from stored rows whether a partition has an item, and stops at the first. A partition with unsettled writes would need the whole snapshot rule, so the client scans it with the existing code.
Each Redis cursor must fit 53 bits and be valid on any node, so it is a prefix of the locator, and a page ends at such a boundary.

## Pages at two sizes

`FeedBenchmark 200000 2000000`: three nodes without WAN delay, 64 MiB of storage memory, values of 200 B, pages of 1,000. Median ms of each of two rounds after one to warm up, at the same load.
The partition of the descending scan has 20,000 and 200,000 items.

| | Java, 200,000 keys | Java, 2,000,000 | Redis, 200,000 | Redis, 2,000,000 |
| --- | --- | --- | --- | --- |
| listing | 7.8 to 17.5 | 5.2 to 12.9 | 10.3 to 13.7 | 7.7 to 8.9 |
| newest 20 items | 0.22 to 0.28 | 0.16 to 0.17 | 0.28 to 0.32 | 0.14 to 0.33 |
| feed, recent changes | 1.9 to 3.3 | 2.0 to 2.5 | 3.4 to 5.1 | 2.2 to 2.6 |
| feed, a backlog of 200,000 | 4.1 to 4.6 | 10.8 to 13.2 | 6.2 to 6.5 | 14.2 to 15.0 |
| feed, full copy | 16.8 | 18.3 to 23.1 | 16.5 to 30.1 | 18.3 to 27.5 |

A page of a backlog makes 1,000 gets at either size. They take longer in the larger store, presumably because its rows no longer fit in memory.

## Open

- A full copy reads each row twice, to list it and to get it.
- The position stands still during a copy or a catch-up, and while a replica is down, so each must end within the retention.
- One key that cannot be read stops the feed of its shard.
- By reading: retained tombstones lengthen the purgers' cycle for other keyspaces; a page of a listing examines all unflushed locators; descending scans bypass the scan cache.
