# One refused hash failed KEYS and SCAN of its whole keyspace

- **Found by:** an independent tester (a model).
- **Symptom:** A hash expired while two of its replicas were down, and [was refused](del_in_other_half_revives_expired_field.md). So was a `SCAN` whose pattern excluded it, with an error that named no key.
- **Cause:** A listing scanned every partition that its replica had left undetermined, and applied the pattern afterwards.
- **Fix:** It scans only those that the pattern and the user's rights admit. The refusal names the hash, so that an operator can delete it.
- **What remains:** A listing that includes the hash is refused, because the hash may or may not exist.
- **A wrong guess:** A long-dead replica does not widen the period of the refused fields. Its cap is lifted while it is the only one down.
- **Tests:** `PartitionListingTest` and `PartitionMaskReadTest.reportsExpiryOfOldFieldBesideLongDeadReplica`.
- **Cost:** None.
