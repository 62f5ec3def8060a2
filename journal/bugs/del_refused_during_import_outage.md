# With two groups down, any unfinished import makes DEL of writable keys fail, in every keyspace

- **Found by:** an independent tester (a model), on node processes.
- **Status:** open. No fix has been tried yet.
- A **regression** of 6a8ff3ed, deliberate and stated in docs/redis.md's command table. Shown at b81dc15a.
- **Trigger:** six sites, four replicas. Part 1 of 2 of an import of `listings` has run. Two sites are killed. A client runs `SET` and `DEL` of string
  keys in `carts`. An outage interrupts any running import with unwritable shards, so the condition can last for the whole outage.
- **Expected:** `DEL` returns 1. **Got:** for 13 of 20 keys, `UNREACHABLE (retryable, indeterminate) 2 replicas of key carts/0 are unreachable ...`,
  although `SET` succeeds and the key **is** deleted (`GET` gives nil). By the code, every retry fails in the same way until the heal or the import's
  end.
- **Runs:** 2 of 2. **Control** (the import has ended): 0 of 20 keys. **c407f588:** 0 of 20 keys.
- **Cause:** `KeyDeletion.checkReplicasReached` (server/resp/src/main/java/io/causalkv/resp/KeyDeletion.java:214) runs whenever
  `findMaxImportTimestamp` finds an active hold. A hold names no keyspace.
- **Fix to try:** record an import's keyspaces in its hold, and check only those. For the rest, list the refusal in docs/guarantees.md, with `imports
  cancel` as the remedy.
- **Test:** `testing/known-bugs/run del_refused_during_import_outage`, which is expected to fail.
