# A frozen file system blocked the event loop of a node under load

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** during `fsfreeze`, a node that polls answered neither a cached get nor `/health`.
- **Cause:** the loop called `io_submit` for small log batches, which blocks for as long as the file system does. `RWF_NOWAIT` does not cover a freeze.
- **Fix:** the log's thread submits the write, and the loop only collects its result.
- **Cost:** one wake-up of that thread for each batch, which gives back a part of [this gain](../cost-at-low-rates.md); not measured.
- **Test:** `LogRecoveryTest.submitsNoWriteOnTheLoop`.
