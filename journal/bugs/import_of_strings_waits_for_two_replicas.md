# An import of strings fails in a writable shard, if two replicas failed just before it

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run import_of_strings_waits_for_two_replicas`, which is expected to fail.

**Kind** refusal, until a replica returns.

**Trigger** A shard of four replicas has run one `INCR`. Two replicas crash, and an import of 100 strings starts at once. With `--delay-s 6` it succeeds.

**Expected** The import succeeds, as `SET` does. **Got** `0 of 100 items`, status 1, `REPLICA_BEHIND ... may lack a transaction from before all nodes knew of the import`.
The import stays unfinished, so other shards with one replica down refuse transactions meanwhile, as documented.

**Runs** 2 of 2 (94758584, de69eb77). **Control** (no transaction) 0 of 1. **0.4.0** 0 of 1.

**Cause** `PartitionTombstones.checkWrite` now needs `findCheckContext` for every item of a shard whose register is used, and `mayHideDeletion` stays true while both replicas are down.
By reading, so it does on each side of two live halves.

**Fix to try** Document it. Or skip that condition for `LaterResults` if the unreachable members are no quorum of the register: two of four cannot have chosen a decision that the survivors lack.
