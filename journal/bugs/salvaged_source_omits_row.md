# A catch-up from a repaired replica omitted a row

- **Found by:** the simulator, with seed 72002510 of `REPEATED_DAMAGE` at c407f588. It was not shown on node processes.
- **Symptom:** a replica that had caught up after an outage returned a version from before it.
- **Cause:** its source had recovered from a damaged log, which resets the settled bounds and keeps the rows. It began its list of changed partitions in that state, so the list
  claimed to cover everything. The repair does not merge a row that the store has, so that row's partition was not listed, and the catch-up neither sent nor deferred it. The seed's old disks were incidental.
- **Fix:** only a replica with a whole copy begins such a list (`ChangedPartitions`).
- **Cost:** a source that lacked rows when its peer failed sends the rows before the watermarks. Not measured.
- **Test:** `SalvagedSourceTest`.
