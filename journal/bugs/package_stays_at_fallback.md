# The packages stayed at a slow fallback node

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** 30 s after the local node had returned, every call still went to the fallback site.
- **Cause:** Local nodes were probed only when the bound node's last probe was 5 s old, and each late reply renewed that.
- **Fix:** The probes of local nodes have their own interval of 4 s.
- **Cost:** None.
- **Test:** `test_returns_to_local_node_while_replies_are_late`, and its counterpart in `client.test.js`.
