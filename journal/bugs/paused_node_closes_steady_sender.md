# A paused node closes clients that are still sending (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** After a pause of 1.3 s during a memory shortage, 3 of 5 steadily arriving `SET`s were closed without a reply. The native port does the same.
- **Cause:** By reading, the stall check of `RespConnection` and `ClientConnection` can run before the first read after the pause.
- **To try:** Ask the kernel for the last receive time before closing.
- **Test:** `testing/known-bugs/run paused_node_closes_steady_sender`, expected to fail.
