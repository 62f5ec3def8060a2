# The catch-up of large values stopped the survivors

- **Found by:** an independent tester (a model).
- **How it showed:** Three nodes returned from an outage in which values of 4 MB were written, and both survivors exited with
  `OutOfMemoryError`.
- **Cause:** Each transfer held 16 unconfirmed chunks and 16 rows read ahead, whatever their size, and nothing bounded the
  sum over transfers.
- **Fix:** `TransferBudget` charges all unconfirmed chunks of a node, and the largest possible result of a read before it
  starts. Each peer can always have one chunk, so a dead one blocks no other. `MissedRows` and the store's cursors keep
  nothing beyond the requested chunk. A receiver bounds the chunks that await its log or store, over all sources.
- **Cost:** At most 8 to 24 MiB are in flight between two nodes, and a transfer no longer reads ahead. Not measured. No
  message has changed.
- **Test:** `LargeTransferTest.boundsTheUnconfirmedBytesOfAllTransfersOfASource`.
