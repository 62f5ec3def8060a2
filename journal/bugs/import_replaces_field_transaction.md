# An import overwrites a transaction that was acknowledged after the import began

- **Found by** an independent tester (a model): between two parts of an import, `HINCRBY` returned 100, and after the second part the session read the file's 5.
- **Cause:** a result keeps the timestamp of its base, which is below the import's versions. V4 refused such a result only if the hold already named its keyspace, and no leader can refuse one before it knows the hold.
- **Fix:** V4 ignores the keyspaces until every part has named its own. In a shard that has run transactions, the origin of an imported item also reads its key, once the hold has reached all nodes. It skips the item if a transaction wrote the key after the import's start, and refuses it for now if an open decision does (`LaterResults`).
- **Tests:** `ResultVersionTest.skipsAnImportedItemWhoseKeyATransactionWroteBeforeItsLeaderKnewTheHold` and `refusesAnImportedItemWhileADecisionOnItsKeyIsOpen`.
- **Cost:** in such shards, one more read for each item, and no item in the first 1.5 s or so of an import. If two replicas fail around its start, those items wait until one returns.
