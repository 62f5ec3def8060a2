# On default ext4, the reserve does not start an unprivileged node on a volume that root has filled

- **Found by:** an independent tester (a model), on node processes.
- **Status:** open. No fix has been tried yet.
- **Trigger:** the node runs as an unprivileged user, as the systemd unit and the Dockerfile do. Its volume has the default of `mkfs.ext4`: 5% of the
  blocks are reserved for root. A process of root (a log, a backup copy) fills the volume. The node is restarted. The earlier script used `mkfs.ext4
  -m0` and a node of root.
- **Expected:** it starts and serves reads, as it did before the restart. **Got:** six of six starts exit 1 with `MANIFEST-0000NN: No space left on
  device`. Each of the first four releases 20 MiB to no effect, so `Restart=always` would use up the reserve in about 15 s. No data is lost.
- **Runs:** 3 of 3, on a volume of 4 GiB. Control (the filler stops when `f_bavail` is 0): 0 of 1. **c407f588:** has no reserve, and does not start on
  any full volume (storage/full_disk_restart).
- **Cause:** `SpaceReserve.releaseForStart` (SpaceReserve.java:46-51) takes `getUsableSpace() == 0` for a deficit of zero. The released blocks first
  refill root's share (205 MiB here, 50 GB of 1 TB), so the user can still allocate nothing. On volumes above 1.6 GiB that share exceeds the whole
  reserve.
- **Fix to try:** releasing blocks cannot cover this. Serve from a read-only store until space returns, or require `mkfs.ext4 -m0` (`tune2fs -m0`) or
  XFS in docs/deployment.md and state the limit. Stop truncating if a release does not raise the usable space.
- **Test:** `testing/known-bugs/run reserve_below_root_blocks`, which is expected to fail.
