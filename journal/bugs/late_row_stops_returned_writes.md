# A write from after a forced removal stopped the return of a lost shard

- **Found by:** an independent tester (a model), on node processes. No release had it.
- **Symptom:** Three removed nodes formed a live half, and acknowledged five more writes. Every return then ended with `VERSION_EXPIRED`, and 936 of 1,000 earlier
  writes were absent after `accept-loss`. A removed node that never had the shard logged `lost_writes_returned`.
- **Cause:** The purge hold admitted versions only up to the end of the loss, and that error was not taken for the fault of one row.
- **Fix:** The hold reaches to the node's newest row, and the error refuses only its row. A node with no row of the shard logs `no_rows_to_return`.
- **Cost:** The node reads its rows twice.
- **Test:** `RetainedRowSenderTest` has the error. Only the tester's script, which returned all 1,006 rows, has shown the wider hold.
