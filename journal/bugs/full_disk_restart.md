# A node could not start on a full volume

- **Found by:** an independent tester (a model).
- **How it showed:** A node that served reads on a full volume exited after a restart, with
  `MANIFEST-000143: No space left on device`.
- **Cause:** Opening RocksDB writes a manifest and other small files, and the log may need a segment. No space was reserved.
- **Fix:** `SpaceReserve` keeps an allocated file. A start releases what the volume lacks of one segment plus 4 MiB, and the
  disk monitor restores the file when space returns.
- **What remains:** The start still fails if the reserve is used up (after four starts, if all released space is consumed
  each time), if the volume has been full since before the first start of this release, or if another program takes the
  released space first. A user quota, which the volume's free space does not show, releases nothing. Serving from a
  read-only store would cover these, and was not attempted.
- **Cost:** 80 MiB of disk for each node, with segments of 16 MiB. Speed was not measured. Earlier releases ignore the file.
- **Test:** `DiskFaultTest.releasesSpaceForEachStartOnAFullVolume`.
