# A package's `HSET` just after an expiry was lost

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** An `HSET` that began after its hash had expired was acknowledged, and its field never appeared.
- **Cause:** The call's time was before its start, and so before the expiry.
- **Fix:** Each write takes its time from [`SESSION PREPARE`](../repeated-calls.md).
- **Cost:** One more round trip to the node for each write of a package.
- **Test:** `test_write_has_no_time_from_before_its_call`, and its counterpart in `client.test.js`.
