# An import or a directory restore added expired fields to a hash that was created again

- **Found by:** an independent tester (a model).
- **Trigger:** The file's hash expires before the command reaches it. A session creates the key again with `HSET` and `EXPIRE`.
- **Cause:** Only the file's header could mask the fields, and it lost to that `EXPIRE`.
- **Fix:** The command omits the fields of a hash whose expiry has passed when it sends them (`ExpiringHashes`). It still sends the header, for earlier fields, and ignores its refusal for lack of a witness.
- **Tests:** `RestoreTest.addsNoExpiredFieldToAHashThatIsCreatedAgain`, `ExpiredHashesTest.omitsFieldsOnceTheExpiryOfTheirHashHasPassed`.
- **Cost:** Memory for up to 500,000 pending expiries, and in a restore for the passed ones. A session's extension of the stored hash no longer saves the file's fields that are sent after the file's expiry.

## What remains

The command sends the fields if it does not know that the expiry has passed: the header is in another part (`ExpiredHashesTest.isExpectedToFailToOmitFieldOfSplitHashThatExpiresDuringTheImport`),
500,000 other hashes of the file expire earlier, or the expiry is within the bound of 1 s on its clock's error, or the fields' transit. A complete fix needs the expiry in each field's request, which changes the protocol.
