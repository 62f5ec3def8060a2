# A delayed put from just before an import was acknowledged and lost

- **Found by** a developer (a model), by reading. `GuardTest` reproduced it.
- **How it showed:** a put was in flight when an import or a repository restore began. It was acknowledged although a transaction that had not seen it had a higher version.
- **Cause:** every single write whose timestamp was in the range of a hold counted as imported, so no [guard](../guards.md) applied to it, and one without a causal past could be skipped. That range is 16 ms for an import, and all earlier time for a restore.
- **Fix:** such a write counts as imported only if its version has the item's checksum, or if the hold has a single timestamp (`WriteConflicts.isClientWrite`). V4 judges a result before it is raised, so none passes over an import's versions.
- **Tests:** `GuardTest.refusesAClientsPutWhoseTimestampIsInTheRangeOfAnImport`, and `RaceSeedTest`.
- **Cost:** a checksum of each imported item in a shard with transactions.
