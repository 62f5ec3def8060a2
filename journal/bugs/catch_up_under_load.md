# A distant replica never caught up under load

- **Found by:** an independent tester (a model).
- **How it showed:** After an outage of 5 s, a replica 250 ms away fell further behind a load of 22 MB/s with each catch-up.
- **Cause:** The window of a transfer carried less than the live writes. The appends that arrived meanwhile overflowed a
  backlog that was divided equally among all streams, so each transfer needed another. Rows were deferred only by the count
  of partitions.
- **Fix:** Rows are deferred by their bytes too. The window is at least three times what the shard writes in a round trip,
  within the node's budget. A stream's backlog may use the shares of idle streams.
- **Cost:** A returning replica refuses the changed partitions of a shard until their rows arrive whenever over 4 MiB were
  missed. In the tester's script the lag is now 0.2 s at 5 s after the heal.
- **Test:** `LargeTransferTest.outpacesWritesThatExceedTheConfiguredWindow` and `defersTheRowsOfFewPartitionsIfTheyAreLarge`.
