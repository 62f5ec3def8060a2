# A package's writes were lost after a suspension of its machine

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** After a suspension of 20 s, `SET EX 15` was acknowledged and had expired, and `DEL` left a value.
- **Cause:** The client extrapolated the time with a clock that had stood still.
- **Fix:** Each write takes its time from [`SESSION PREPARE`](../repeated-calls.md), and uses no clock of the client.
- **Cost:** One more round trip to the node for each write of a package. The packages of 0.4.0, and any package with a node of 0.4.0, keep the bug.
- **Test:** `test_write_has_no_time_from_before_its_call`, and its counterpart in `client.test.js`.
