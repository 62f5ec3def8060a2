# The expired fields of a renewed hash stayed in the change feed

- **Found by:** an independent tester (a model).
- **Symptom:** After a new `EXPIRE`, mirrors and full copies kept the expired fields of a large hash.
- **Cause:** `EXPIRE` replaced the due timer, which alone starts a sweep, and the feed ignored the header.
- **Fix:** The timer stays due until a sweep moves it, and the feed's gets are masked. See [the rule](../partition-mask.md).
- **Test:** `HashSweepTest.sweepsExpiredFieldsOfRenewedHash`.
- **Cost:** A sweep takes two transactions instead of one.
