# Behind a slow uplink, writes that had timed out stayed in the send queue until the heap was full

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Redis writes of 4 MB at 1.3 times the capacity of the node's uplink. Three succeeded, and within a minute the node exited with `OutOfMemoryError`. A Java client's heap grew too.
- **Cause:** Nothing removed a request from a socket's queue when its operation ended. The queue was served in order, so each write reached the link too late.
- **Fix:** An operation that ends withdraws its unsent requests. Once the oldest large write has waited for 2 s, the newest goes first.
- **Cost:** Under such an overload the oldest writes time out first. Throughput stays low, probably because each write is hedged to all replicas over the same link:
  in one run of 150 s the node kept running, and 13 of 239 writes succeeded. Without the reordering, 3 of 159 did.
- **Test:** `WriteTest.withdrawsItsUnsentAttemptsWhenItEnds`, `RequestWriterTest.dropsAWithdrawnWriteAndLetsNewOnesPassOverdueOnes`.
