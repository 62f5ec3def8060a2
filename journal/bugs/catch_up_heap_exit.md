# The catch-up of large values exhausted the smallest heap

- **Found by:** an independent tester (a model).
- **How it showed:** One site returned after 80 values of 4 MiB, and its source exited at a heap of 192 MiB, with 100 MiB in
  `MissedRows`.
- **Cause:** That of [large_value_catch_up](large_value_catch_up.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `LargeTransferTest.boundsTheUnconfirmedBytesOfAllTransfersOfASource`.
