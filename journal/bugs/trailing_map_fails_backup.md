# A map that followed a complete topology change could fail a backup

- **Found by:** a model, as a lead. The trailing map was not shown on node processes.
- **Cause:** A backup fails if any node's map differs from the one that it fetched, also if that node only has yet to receive it.
- **Fix:** After that failure the backup waits for a second and starts again, up to three times.
- **Cost:** A backup during a running change copies up to four times before it fails.
- **Test:** `BackupDuringChangeTest`.
