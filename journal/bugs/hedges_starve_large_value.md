# Hedges make a large put or get fail on a client's slow link (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** At 1 MB/s, a lone put or get of 4 MiB times out, because three copies share the link.
- **Cause:** `Operation.handleTimer` hedges while the attempt's own bytes are still moving.
- **Tried and undone:** 6c6ec5d7 sent no hedge while an attempt made progress, and c03b32aa only while it would meet its deadline. The first caused [two](slow_replica_link_blocks_hedge.md) [timeouts](slow_replica_holds_range_snapshot.md) where
  only one replica's link is slow. With the second, the put timed out again at the Java client's default of 5 s. Neither addressed [concurrent values](hedges_starve_queued_values.md).
- **Test:** `testing/known-bugs/run hedges_starve_large_value`, expected to fail.
