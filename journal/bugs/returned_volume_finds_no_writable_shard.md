# A removed node cannot return its rows if no member has data

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Two replicas were replaced by force, and the third lost its disk before the copy. Both removed nodes started with their volumes, and every returned
  row got `RECOVERING`. After `accept-loss`, 200 of 200 acknowledged keys were absent. One removed node and two lost disks showed the same refusal.
- **Cause:** The return uses ordinary writes. A node without its data opens no stream until the losses of all its shards are declared, and only commands that also
  accept them do that. In the tester's run three of five voters had no state either, so no second member could be added.
- **Tried:** With 9389cfa3 a removed node declared those losses itself. The rows then returned, in the tester's case only after `topology reset-control`.
  It was undone, because it [brought back deleted keys](dead_member_reopens_unmounted_shard.md) when no disk was lost. Letting the removed founders vote elected no leader in 35 s.
- **Fix:** [one merge](../shard-merge.md). `accept-loss --source` reads the removed node, and fills the members outside their streams.
- **Test:** `RemovedNodeMergeTest`, `ShardMergeTest.findsEveryWriteAtTheRemovedNodes`.
