# A transaction with a receipt took effect twice after its hash had expired or was deleted

- **Found by:** an independent tester (a model).
- **Symptom:** A Redis client ran `EXPIRE` or `DEL` on the partition of a permanent receipt. The repeated transaction ran again.
- **Cause:** A receipt is a field, and so was masked and swept with the others.
- **Fix:** From feature level 6, a transaction finds its receipt in a masked row too. A transaction that replaces such a row, or deletes the partition, moves it to a reserved sort key, and `DEL` leaves it to the sweep. Exports move it too.
- **Rejected on paper:** Storing every receipt at a reserved key, because programs read and delete receipts as items. Writing both copies, because a delete of the receipt's key would not end it. Exempting receipts from the mask, because `EXISTS` would be 1 after `DEL`.
- **Tests:** `RetainedReceiptTest`, `HashExpiryTest.receiptOutlastsItsHash`, `ClearedHashesTest.movesMaskedReceiptToItsReservedKey`.
- **Cost:** A SHA-256 and one more lookup for each transaction with a receipt. A retained receipt cannot be deleted, and counts toward the limits of its partition until it expires. In a transaction that deletes the partition, a receipt counts as two of the 1,024 writes.
- **Still open:** A partition key of [over 1,000 bytes](expire_refused_for_long_hash_key.md) has no room for the reserved sort key.
