# A value that a package wrote expired early

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** With the node 250 ms away, `SET NX` of another client succeeded up to 152 ms before the time to live had passed.
- **Cause:** The call's time was a lower bound from an earlier probe.
- **Fix:** Each write takes its time from [`SESSION PREPARE`](../repeated-calls.md).
- **Cost:** One more round trip to the node for each write of a package. The packages of 0.4.0, and any package with a node of 0.4.0, keep the bug.
- **Test:** `test_write_has_no_time_from_before_its_call`, and its counterpart in `client.test.js`.
