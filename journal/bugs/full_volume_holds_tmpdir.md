# The first start on a full volume fails if `java.io.tmpdir` is on it

- **Found by:** an independent tester (a model), on node processes.
- **Status:** open. No fix has been tried yet.
- **Trigger:** /tmp and the data directory share a full file system, as on a host with one disk. The script sets `java.io.tmpdir` to model that. The
  node is restarted.
- **Expected:** it starts. **Got:** exit status 1 with a stack trace, `cannot extract the RocksDB library to java.io.tmpdir`. The failed start does
  release 20 MiB, so a second start succeeded (1 of 1), and systemd would hide the fault. A start by hand fails.
- **Runs:** 4 of 4. Control (`java.io.tmpdir` on another volume): 0 of 1. **c407f588:** does not start on any full volume (storage/full_disk_restart).
- **Cause:** `ProcessWarmUp.startTasks` (ProcessWarmUp.java:32) extracts the library before `NodeStorage.open` releases the reserve
  (NodeStorage.java:101). The extraction is in the static initializer of `Database` (Database.java:51), so its failure is permanent for the process.
- **Fix to try:** load the library in a method that can be retried, and call it again after `releaseForStart`.
- **Test:** `testing/known-bugs/run full_volume_holds_tmpdir`, which is expected to fail.
