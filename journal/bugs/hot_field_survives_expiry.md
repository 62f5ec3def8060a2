# A field that changes just before its hash's expiry survives

- **Found by** an independent tester (a model): a counter kept its old count, and lost its expiry.
- **Cause:** the leader read the field by its clock, before the expiry, and wrote it with a revision after the expiry.
- **Fix:** [One time decides an expiry](../one-expiry-time.md). A write to a field waits for the frontier if its revision has reached the expiry.
- **Test:** `TransactionExpiryTest.restartsACounterWhoseRevisionIsAfterTheExpiryOfItsHash`.
- **Cost:** a transaction that meets an item at its expiry waits for the frontier's lag.
