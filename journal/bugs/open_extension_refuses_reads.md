# Survivors refuse an expired key whose extension has committed

- **Found by** an independent tester (a model): two of four replicas failed just after an `EXPIRE`. The first fix of [an extended value](extended_value_expires_and_returns.md) had caused it.
- **Cause:** a replica withheld every expiry of a key that an open decision extends, and a decision closes only with a quorum.
- **Fix:** it withholds the expiry only if the read has not selected that decision or a newer version, and the new expiry has not passed too.
- **Test:** `TransactionExpiryTest.showsTheExpiryOfACommittedExtensionThatStaysOpen`.
- **Cost:** an extension whose outcome nobody knows still refuses its key. The simulator counts that as `undecided_extension`.
