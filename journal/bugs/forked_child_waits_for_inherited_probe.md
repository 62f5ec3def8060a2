# A process that was forked during a probe could not use that node

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** The child's first command failed after 10 s.
- **Cause:** It inherited the unfinished probe without its thread.
- **Fix:** A node's probe and pools are replaced when the process id changes.
- **Cost:** None measured.
- **Test:** `test_forked_process_does_not_wait_for_inherited_probe`.
