# `transact --put` rearranged quotation marks

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A value with escaped quotation marks before a quoted word was stored with other bytes.
- **Cause:** picocli splits map options with its own rules for quotation marks.
- **Fix:** The options are lists, which are split at the first `=`, as in `batch`. A second condition on one sort key, which the map dropped, now counts, and a `--ttl` that `--keep-ttl` would ignore is refused.
- **Cost:** None.
- **Test:** `SessionCommandsTest.keepsTheQuotationMarksOfATransactionsValues`.
