# With a change feed, a hash that had had 10,000 fields refused scripts and WATCH

- **Found by:** an independent tester (a model).
- **Symptom:** They got `BATCH_TOO_LARGE` for the whole retention, although `HLEN` was 1.
- **Cause:** Tombstones that only the feed keeps counted toward a transaction's limit. So did those that a backup keeps.
- **Fix:** `PartitionLoader` skips them, as if they were purged.
- **Test:** `HashSweepTest.retainedTombstonesCountTowardNoLimitOfTransaction`.
- **Cost:** A transaction on the whole hash still reads past them.
