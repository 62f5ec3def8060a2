# An unprivileged node did not start on an ext4 volume that root had filled

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** six of six starts exited with `MANIFEST-0000NN: No space left on device`.
- **Cause:** the blocks that the reserve released first refilled root's share of 5%, so the node's user could still allocate nothing.
- **Fix:** if RocksDB cannot be opened for writes for lack of space, it is opened read-only. The first write waits for 4 MiB of free space, and reopens it.
- **Also fixed,** from reading: the reserve was released before the identity check, refilled before the store had opened, and never
  reallocated if a copy had made it sparse.
- **Cost:** none while there is space. Each such start still releases a quarter of the reserve, which is refilled later.
- **Test:** `FullVolumeStartTest`, `SpaceReserveTest.allocatesTheBlocksOfASparseCopy`. The order of the refill has no test.
