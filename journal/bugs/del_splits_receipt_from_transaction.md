# A concurrent DEL deleted a receipt and spared its transaction

- **Found by:** an independent tester (a model).
- **Symptom:** A `DEL` from a distant site lost at a counter and won at its receipt, so the repeated sale ran again.
- **Cause:** The receipt's version was the settled position, and the counter's that of a later put. Guards leave receipts out.
- **Fix:** A receipt gets the highest version of its transaction's writes. It [outlasts a `DEL`](hash_expiry_ends_receipt.md) that wins anyway.
- **Test:** `RetainedReceiptTest.deletionThatSparesTheWritesSparesTheReceipt`.
- **Cost:** None.
