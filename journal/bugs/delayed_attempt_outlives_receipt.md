# A delayed attempt runs after the receipt of its call has expired

- **Found by** an independent tester (a model): a call succeeded at a second replica, and its first attempt ran 30 s later.
- **Cause:** an attempt had no time, so only the receipt kept it from running.
- **Fix:** [its deadline](failed_transaction_overwrites_own_put.md), and [the start of its call](client_retry_outlives_receipt.md).
- **Test:** `LateAttemptTest`.
- **Cost:** none beyond those.
