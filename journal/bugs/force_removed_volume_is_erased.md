# A node that returned after a forced removal erased the last copies

**Found by** an independent tester (a model), on node processes.

**How it showed.** Two nodes alone held 20 acknowledged writes, and were removed with `--force`. Started again with their volumes, as
the runbook says, each fetched the new map and deleted its rows. After `accept-loss` the writer read the older values.

**Cause.** A node deleted its copy of every shard that a new map no longer listed it in. That relies on the handover, which a dead
member never makes, and the map did not say which kind of departure it had been. Only members could offer rows to a lost shard.

**Fix.** The map lists every node that has been a `DEAD` member (section 10, which older readers skip). Such a node never deletes rows,
and turns its unsettled writes into rows. `LostWriteReturner` polls for open losses, and writes the rows above the shard's purge horizon
back with their versions, tombstones included, under a purge hold. These are ordinary writes, so every replica gets them and every newer
write wins.

| Option | Why not, or why |
| --- | --- |
| List only the nodes of a forced change | A second disk can be lost after the first node was marked `DEAD`, with no force |
| Infer the kind of departure from the node's last role | An old disk of a live node looks the same, and must delete: it may join the shard again |
| Merge the rows at one member, which offers them as after a remount | An acceptance in between leaves replicas that differ, and each chunk would restart the copy |
| **Write them through the streams** | Chosen. `restore --lost-shards` uses the same path |

**Cost.** The volume of a node that was removed as dead keeps its rows until an operator erases it. The loss still needs `accept-loss`,
since the shard does not record whose copies it lacks. The first script expected reads without it; its replacement accepts the loss once both
nodes have logged the return, and then requires all 20 writes. A removal that an earlier release carried out is not in the list.

**Tests.** `ForcedRemovalTest`, and `MoveTest.keepsTheCopyOfANodeThatWasTakenForDead` and
`keepsTheUnsettledWritesOfANodeThatReturnsAfterItWasRemovedAsDead`. The first of those two, and the simulator's check of dropped copies,
used to require the deletion.
