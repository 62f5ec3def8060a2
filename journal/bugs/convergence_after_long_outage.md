# Convergence after an outage of one hour takes over 30 s

- **Found by:** the benchmark `one-hour-outage`, which took 37.4 s at commit 92f9b17 on 14 machines.
- **Status:** open. No bound in seconds can hold for every outage and link.
- **The bound:** A returning replica must receive the newest value of each changed key. With B such bytes, that takes at least B divided by the link's rate, and B grows
  with the outage up to the replica's size. In the run below, a listings shard had 90,800 changed keys of 133,333, so about 227,000 at full size. At a mean of 1.7 KB that is
  380 MB, which needs 100 Mbit/s for 30 s. A node holds five to seven shards that catch up together.
- **A second bound** was the transfer's window of 4 MiB for each round trip: 23 s for that shard at 250 ms. The window now grows with the round trip.
- **A scaled run** at commit 03c9a3ea, since the full size did not fit: 12 nodes and the generator on 8 cores shared with other work, `--heap 768m --storage-memory 512m`,
  `--key-scale 0.4`. The workload's mix of writes ran at about 19,600 a second through an outage of 540 s, which gives each key as many writes as the hour does. After the heal,
  the load was 3,600 operations a second, 80% of them writes.

  | from the start of the five processes until | seconds |
  | --- | --- |
  | the shards that deferred their rows had the list of changed keys | 3.6 to 6.1 |
  | those 27 replicas had their rows, 3.5 million in all | 19 to 25.4 |
  | the replicas agreed; this was confirmed | 30.1; 30.9 (`UNPROVED`) |

  The checker found no violation in 13.5 million operations, and 2,334 avoidable refusals. No copy ended over 7 s after the first, whatever its distance.
- **With twelve nodes on one disk,** `bulk-change-outage.yaml` took 40 and 61 s, and [that disk was the limit](../cold-main-job.md#convergence-after-a-bulk-change). [With a machine each](../twelve-machines.md#convergence) it takes 17 to 35 s, and the event loops are the limit.
- **Defects:** A paced checkpoint that stalled catch-ups was [removed earlier](paused_peer_large_writes_heap.md). A [purge pass](lone_del_of_wide_hash.md) could delay the opening of a
  catch-up's cursor in the same way, and no longer does; the run was not repeated with that fix. One of the 27 replicas received its rows twice, since a second
  catch-up began while they were deferred. It was not the last to finish, and the cause was not traced.
- **Test:** `LargeTransferTest.isExpectedToFailToConvergeInTimeIfTheBacklogExceedsTheLinkCapacity` scales the first bound down to 10 MiB on a link of 256 KiB/s.
  It shows that the time grows with the backlog. It does not show which resource limited the benchmark.
