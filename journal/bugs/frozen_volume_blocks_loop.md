# A stalled file system blocks the event loop of a node under load: no cached read, no /health

- **Found by:** an independent tester (a model), on node processes. Line numbers are those of commit c407f588.
- **Status:** open. No fix has been tried yet.
- **Trigger:** the node has about 3,000 gets a second, so it polls (`causalkv_poll_interval_seconds` above 0). Its data volume (ext4) is frozen with
  `fsfreeze`, as LVM and cloud snapshots do. Default settings.
- **Expected:** the get of a cached key is answered. **Got:** no reply to it (5 s) or to `/health` (3 s) until the thaw. The thread `causalkv-node-1`
  is in state D, in `percpu_rwsem_wait`, in system call 209 (`io_submit`). The node answers at once after the thaw, so this is no CPU starvation. Its
  peers still serve the key. The emulated `disk_stall` cannot show this, because `LogAppender.tryStartAppend` skips AIO under an injected fault.
- **Runs:** 2 of 2, each at the first freeze. Control (`poll_interval_micros: 0`, the same load): 0 of 20 freezes; only `log-append-0` blocks, and the
  get is answered.
- **Cause:** `AsyncFrameWriter.trySubmitFrame` (AsyncFrameWriter.java:82) calls `io_submit` on the event loop. It blocks for as long as the file
  system does. The pause after a slow submission starts only when that call has returned.
- **Fix to try:** `RWF_NOWAIT` in `aio_rw_flags` covers inode locks, the journal and a full device queue, but as far as I know not the freeze
  protection of `aio_write`. So submit from the log's thread, or state the limit in docs/storage.md.
- **Test:** `testing/known-bugs/run frozen_volume_blocks_loop`, which is expected to fail.
