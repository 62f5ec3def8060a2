# Another node's saved map erases the moved shards of restored machine images

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run peer_saved_map_erases_restored_images`, which is expected to fail.

**Kind** loss.

**Trigger** Images of three machines (volume and state directory), then `topology add-node` at each site. Later all data volumes are lost. The three machines return from their images with `--restored`. The added nodes have no image, and start with empty volumes and their state directories. The operator runs `accept-loss --all`.

**Expected** The 200 keys that all three images have, or the exit with status 2 that docs/deployment.md now describes for "a volume from before a change that moved a shard away".
**Got** All nodes start, `accept-loss` exits with 0, and 103 of 200 keys are absent.

**Runs** 2 of 2 at 411bea5b. **Control** (no change) 0 of 1. **0.4.0** does not have it (0 of 200 absent): a regression of 2f352a65.

**Cause** `SavedMapFile.checkVolume` compares a volume only with the node's own saved map, which the image lacks. The added nodes install theirs and spread it. The old nodes take it as any peer's map, and drop the shards that they never handed over. By reading, the same follows if the operator obeys the new message but misses the file on one node.

**Fix to try** Apply the check to a map from any source while the volume counts as rolled back: a map that takes a serving shard from such a volume stops the node, or the node keeps those rows until the present members serve the shard.
