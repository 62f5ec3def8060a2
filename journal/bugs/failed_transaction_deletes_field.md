# A transaction that is not applied deletes a field

- **Found by** an independent tester (a model): it expired the partition, and then failed in a later step.
- **Cause:** the tombstones of masked fields were kept after a failure, even if the transaction's own header had masked them.
- **Fix:** only stored rows decide which fields get such a tombstone. From feature level 6 a read writes none.
- **Test:** `TransactionExpiryTest.keepsTheFieldsOfATransactionThatFailsAfterItHasExpiredThem`.
- **Cost:** none.
