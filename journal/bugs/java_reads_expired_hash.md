# The Java client returned the fields of an expired hash

- **Found by:** an independent tester (a model).
- **Symptom:** For about a minute after a hash's expiry, Java gets, scans and listings returned its fields, also to a session that had seen them expire.
- **Cause:** Only the Redis port and transactions applied the header.
- **Fix:** Every replica applies `PartitionMask` in the snapshot of the fields. See [the rule](../partition-mask.md).
- **Test:** `PartitionMaskReadTest.hidesExpiredFieldsFromEveryRead`, `HashSeedTest`.
- **Cost:** Two more lookups for a read with a sort key. A field that was rewritten after a lost or unreachable batch stays refused, since that batch may have set an expiry.
