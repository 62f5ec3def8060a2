# A host of a new cluster that never starts makes other shards unwritable, and cannot be replaced

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. No fix has been tried yet.
- **Trigger:** a deployment of 4 sites as in docs/deployment.md, in which one host never starts.
- **Expected:** the shard whose three replicas all run takes writes, and `topology replace-node site4/0` is accepted.
- **Got:** that shard refuses writes at all three nodes with `ORIGIN_CAPPED`; `status` shows 0% writable. `replace-node --force` exits 1 with
  "Possible data loss ... no active replica with data is left: restart one of them or restore a backup", and `accept-loss --all` says "No shard is
  lost".
- **Runs:** 2 of 2. Control (the host starts once and is then killed): 0 of 1; the writes succeed and the replacement is accepted.
- **Cause (from reading):** a replica in phase `NEW` does not extend its stream, and a cap applies to a node in all its shards
  (`Reporter.createReport`, server/protocol/.../frontier/Reporter.java:60-70; `WriteService.java:167`). So every peer of the missing host is capped.
  `LossRisk.isRecovering` and `isWiped` (server/topology/.../change/LossRisk.java:81 and 99) take a `NEW` replica for a lost disk, and
  `ShardCreator.canInitialize` waits for the missing member.
- **Fix to try:** report the phase `NEW` to the control plane, let `LossRisk` accept a shard whose live members are all `NEW`, and create it once the
  missing member is `DEAD`. Or say in docs/deployment.md that writes need all hosts to have started once, and what to do otherwise.
- **Test:** `testing/known-bugs/run never_started_host_blocks_cluster`, which is expected to fail.
