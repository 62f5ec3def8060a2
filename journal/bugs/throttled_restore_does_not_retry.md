# A restore with `--max-rate` failed at once when a node restarted

- **Found by:** an independent tester (a model).
- **How it showed:** It exited 1 s after the restart, despite `--retry-seconds 40`.
- **Cause:** The timeout counted from the last progress, and so included the pause after a file.
- **Fix:** `RetryDeadline` counts from the first failure after the last progress, for restores, backups and calls of a store.
- **Cost:** None.
- **Test:** `RetryDeadlineTest`. No test in CI restarts a node during a paced restore.
