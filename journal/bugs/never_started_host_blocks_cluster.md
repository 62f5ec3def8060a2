# A host of a new cluster that never starts makes other shards unwritable

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** of four sites, one host never started. The shard whose three replicas all ran refused writes with `ORIGIN_CAPPED`. `topology replace-node --force` exited 1 with "no active replica
  with data is left", and `accept-loss --all` found no lost shard, so nothing could end that state.
- **Status:** the replacement is fixed. The refused writes are open.

## The replacement

- **Cause:** `LossRisk` took a replica that waits for the creation of its shard for one that has lost its disk.
- **Fix:** such a replica reports that it recovers nothing, so `--force` is accepted. The running hosts cannot tell a host that never started from the only one that has kept its data while they were all rebuilt.
  A shard with a `DEAD` member is therefore not created, but reported as lost, and `accept-loss` opens it.
- **Cost:** none measured.
- **Test:** `MoveTest.replacesTheOnlyHostThatIsNotNewAndReportsItsShardAsLost`.

## The refused writes

A replica in phase `NEW` does not extend its stream, and a cap applies to a node in all its shards, so every peer of the missing host is capped. The frontier cannot simply pass a `NEW` replica: a rebuilt host
takes exactly that as proof that its shard has existed (`Replica.hasExistedBefore`), so every staggered first start would report lost shards. A fix needs another proof, or caps for each shard. No code was tried.

- **Test:** `testing/known-bugs/run never_started_host_blocks_cluster`, which is expected to fail.
