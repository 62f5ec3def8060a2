# A package returned the count of the empty key for a long key

- **Found by:** an independent tester (a model), on node processes. No release had this bug.
- **Symptom:** `DEL` of a present key of 1,025 bytes, with its keyspace, returned 0.
- **Cause:** The dry run emptied arguments above 1 KiB, but that limit excludes the keyspace and the home.
- **Fix:** It empties only arguments above 2 KiB.
- **Cost:** None measured.
- **Test:** `test_counts_longest_key`, and its counterpart in `client.test.js`.
