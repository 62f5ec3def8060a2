# One refused row kept a removed node from returning the rest of a lost shard

- **Found by:** a model, from reading.
- **How it showed:** it was not shown on node processes.
- **Cause:** `RetainedRowSender` repeated a whole batch 60 times and then gave up the shard, so every attempt ended at the same row.
- **Fix:** it repeats only the rows that failed. A row that every member refuses for its own sake is counted and skipped. The node then logs
  `lost_writes_not_returned` with the count, and tries again later.
- **Cost:** none known.
- **Test:** `RetainedRowSenderTest`, which covers one batch.
