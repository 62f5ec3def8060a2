# An import or a directory restore added expired fields to a hash that was created again

- **Found by:** an independent tester (a model).
- **Trigger:** The file's hash expires before the command reaches it. A session creates the key again with `HSET` and `EXPIRE`.
- **Cause:** Only the file's header could mask the fields, and it lost to that `EXPIRE`.
- **Fix:** The command omits the fields of a hash whose expiry has passed when it sends the first (`ExpiringHashes`). It still sends the header, for the fields of other runs. Only the first run of a whole file ignores its refusal for lack of a witness.
- **Tests:** `RestoreTest.addsNoExpiredFieldToAHashThatIsCreatedAgain`, `ExpiredHashesTest.omitsFieldsOnceTheExpiryOfTheirHashHasPassed`.
- **Cost:** Memory for up to 500,000 pending expiries, and in a restore for the passed ones. A part or a continued run reports a conflict for such a hash if a session has created it again without an expiry.

Another independent tester (a model) found three bugs in the first version. `ExpiredHashesTest` has a test of each, and the tester's scripts no longer reproduce them.

| bug | fix |
| --- | --- |
| a session extended a hash during its import, and the later fields were omitted | the first field decides for all |
| the part with a split hash's header omitted its own witnesses, so nothing masked the other part's fields | a part omits nothing of its first hash |
| a continued run ignored the refusals of hashes that an earlier run had written | it reports them |

## What remains

A field that its shard has refused counts as sent, so a later pass repeats it after the expiry. A third tester (a model) found that in the rule that the first field decides: 7 of 40 hashes gained the expired field after an outage of 16 s
(`isExpectedToFailToOmitARefusedFieldThatIsRepeatedAfterItsExpiry`). Keeping the expiry while every attempt was definitely refused is left to try.

By reading, a hash stays partial if an import is interrupted inside it, a session extends its expiry, and the file's expiry passes before the import continues. That has no test.

The command sends the fields if it does not know that the expiry has passed: the hash is split among parts or is the first of one (`ExpiredHashesTest.isExpectedToFailToOmitFieldOfSplitHashThatExpiresDuringTheImport`),
500,000 other hashes of the file expire earlier, or the expiry is within the bound of 1 s on its clock's error, or the fields' transit. A complete fix needs the expiry in each field's request, which changes the protocol.
