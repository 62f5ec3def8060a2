# A hash that Java or the command line emptied kept its expiry

- **Found by:** an independent tester (a model).
- **Symptom:** The old expiry later deleted an acknowledged new field.
- **Cause:** Only the Redis port ended the expiry of an emptied hash.
- **Fix:** The origin of every put does, as in [emptied_hash_keeps_expiry](emptied_hash_keeps_expiry.md). That covers clients of 0.4.0. See [the rule](../partition-mask.md).
- **Test:** `EmptiedHashTest.putIntoEmptiedHashIsPermanent`.
- **Cost:** As there.
