# A package's `DEL` returned 1, and the value stayed

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** With the node 250 ms away, a `DEL` or `HDEL` counted a value that another session had written 50 ms before, and lost to it.
- **Cause:** The call's time was before its start.
- **Fix:** [`SESSION PREPARE`](../repeated-calls.md) takes the time after it has counted.
- **Cost:** One more round trip to the node for each write of a package. The packages of 0.4.0, and any package with a node of 0.4.0, keep the bug.
- **Test:** `test_write_has_no_time_from_before_its_call`, and its counterpart in `client.test.js`.
