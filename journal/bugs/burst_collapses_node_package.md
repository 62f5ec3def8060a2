# A burst of writes saturated the Node package with probes

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Nearly all of 30,000 concurrent `SET`s failed, thousands as indeterminate.
- **Cause:** Each late command had its own timer and node selection, and created an error with a stack every 250 ms. That delayed the replies and the probes further.
- **Fix:** A node has one timer, and commands share its selections. Calls beyond 256 connections wait in a bounded queue.
- **Cost:** See [the design](../package-concurrency.md).
- **Test:** `client/node/test/concurrency.test.js`.
