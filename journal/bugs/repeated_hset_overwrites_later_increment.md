# A late repeated `HSET` overwrote a later `HINCRBY`

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** After `DEL` and `HINCRBY` on a hash with an expiry, an `HSET` from 5 s before replaced the counter.
- **Cause:** `LateWriteCheck` took a newer header for proof that the field was newer than the call.
- **Fix:** If a transaction has written since, the check reads the version of the key itself.
- **Cost:** One more read in that case.
- **Test:** `CallTimeTest.refusesALateRepetitionOfAFieldThatATransactionHasWritten`.
