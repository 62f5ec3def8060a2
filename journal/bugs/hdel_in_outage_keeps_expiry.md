# With two replicas down, HDEL of the last field kept the hash's expiry

- **Found by:** an independent tester (a model).
- **Symptom:** `HDEL` and a later `HSET` succeeded, and the old expiry deleted the new field.
- **Cause:** `HDEL` ignored the failure of the transaction that ends the expiry.
- **Fix:** The put needs that transaction, and is refused unwritten without it. See [the rule](../partition-mask.md).
- **Test:** `EmptiedHashTest.refusesPutIntoEmptiedHashWhileTwoOfFourReplicasAreDown`.
- **Cost:** With two replicas down, an emptied hash takes no put until its old expiry passes or `DEL` ends it.
