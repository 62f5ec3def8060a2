# Sites whose nodes have not started raise the group quorum: one failed site stops all writes

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. No fix has been tried yet.
- **Trigger:** a cluster of 3 sites; `topology apply` adds 2 sites with `--no-wait`; before the new machines are started, **one** old site is killed.
- **Expected:** writes succeed, as they do without the change: each key has two live replicas in different groups.
- **Got:** 72 of 72 writes fail with `ISOLATED ... hears from too few failure groups`, at both survivors, 10 s after the kill.
- **Runs:** 2 of 2. Control (no change, same kill): 0 of 1; 72 of 72 writes succeed.
- **Cause:** `Aggregator` (server/protocol/.../frontier/Aggregator.java:79 and 200) builds its `GroupQuorum` from all nodes of the map.
  `GroupQuorum.java:19` requires 3 groups once the map has 5, and the first map of a change contains the new nodes, which cannot be running yet and
  hold no replica.
- **Same mistake (from reading):** 4 groups plus 1 new site with two groups down (keyspaces with 4 replicas). The runbook for a site that will not
  return: a 3-site cluster must add sites before it can drain the dead one, and adding two stops all writes until one has started. `add-node` to a
  drained site.
- **Fix to try:** compute the required count from the sites that have a serving member of some shard, or that have ever reported.
- **Test:** `testing/known-bugs/run unstarted_sites_raise_quorum`, which is expected to fail.
