# A shard with one fork stayed divergent while another had two

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** after [reused time](l1_reused_cluster_time.md), a shard with one fork was divergent after 38 s with all nodes up, and the writer was refused.
- **Causes:** a node continued no stream while one of its shards could need its original disk, and a replica that had reset itself after a fork counted as such. So the holder never offered its writes.
  And the writer was refused until the origin's gaps left the table, which they do for all shards together.
- **Fix:** a forked replica on the primary disk holds back no other stream (`StreamRecovery`). An offer after a shard dot's position satisfies it, once the replica has copied it (`ReadPrecondition`).
- **A wrong first version** did not wait for that copy, and gave stale reads during it. `LostPeriodRowTest` showed that.
- **Cost:** none is known.
- **Test:** `TwoForksTest.regainsTheWriteOfTheShardWithOneFork`.

## A shard with two forks

It is refused until `accept-loss`, after which both members offer their writes. Seed 40000007 of `HIDDEN_ROLLBACK` does not converge; by its caps and counters it has such a shard.

Ending the refusal by itself was rejected on paper. All three members ran in the lost period, so they can have purged a tombstone, and the copy from the image would bring that key back unreported.
