# A hash that a script or MULTI emptied kept its expiry

- **Found by:** an independent tester (a model).
- **Symptom:** The old expiry later deleted an acknowledged new field.
- **Cause:** Only a plain `HDEL` ended the expiry, afterwards, from a causal read.
- **Fix:** A transaction ends the expiry of an empty hash before it writes a field. The origin of a plain put runs such a transaction first (`HashExpiryCheck`). A `MULTI` that empties and refills such a hash runs as a transaction (`RefillCheck`). See [the rule](../partition-mask.md).
- **Test:** `HashExpiryTest.expiryEndsWithTheLastField`, `EmptiedHashTest`.
- **Cost:** A put with a sort key takes one more lookup, and a search for a field if its hash has an expiry. A put into an emptied hash takes a transaction's round trip too.
