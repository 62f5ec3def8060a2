# After a burst of deletes, an idle node purged only 667 tombstones a second

- **Found by:** an independent tester (a model).
- **How it showed:** After the `DEL` of a hash of 300,000 fields, each node purged 20,000 tombstones in 30 s.
- **Cause:** New tombstones raised only the budget of the next pass, which found them too young. An idle node runs one pass for each checkpoint.
- **Fix:** A pass that has removed over a tenth of its budget is repeated at once, unless an urgent flush waits.
- **Cost:** The writer thread works longer after a burst. If a change feed retains over nine tenths of a node's tombstones, the others are still purged at the old rate.
- **Test:** `TombstonePurgerTest.purgesABurstOfDeletesWhileNoOtherWorkWaits`.
