# A late `HSET` from before an expiry erases an increment from after it

- **Found by** an independent tester (a model): the field was absent in 9 of 10 trials.
- **Cause:** the result kept a version from before the expiry, so the `HSET` replaced it, and was then masked itself.
- **Fix:** from feature level 6, a result's base includes all that the mask deletes. The base of a header also includes the live fields, or is the present if they were not all read.
- **Test:** `TransactionExpiryTest.keepsAnIncrementAfterTheExpiryAgainstALatePutFromBeforeIt`, and `keepsTheExpiryOfAFieldThatALateDeleteSpares`.
- **Cost:** a transaction on a field reads one more row.
