# TTL returned -1 for a hash that was created atomically with its expiry

- **Found by:** an independent tester (a model).
- **Symptom:** A client that polled `TTL` beside `MULTI; HSET; EXPIRE; EXEC` sometimes got -1.
- **Cause:** The header and the first page came from two snapshots.
- **Fix:** One scan returns the first live field with the expiry of its snapshot. See [the rule](../partition-mask.md).
- **Test:** `PartitionMaskReadTest.firstFieldHasExpiryOfItsSnapshot`, and the field `expiring` of `HashSeedTest`.
- **Cost:** None; `TTL` takes fewer requests.
