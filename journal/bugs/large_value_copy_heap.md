# The catch-up of large values stopped a healthy replica

- **Found by:** an independent tester (a model).
- **How it showed:** Two nodes of seven returned after 25 values of 4 MiB were written to each shard, and a source exited at
  a heap of 307 MiB.
- **Cause:** That of [large_value_catch_up](large_value_catch_up.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `LargeTransferTest.boundsTheUnconfirmedBytesOfAllTransfersOfASource`.
