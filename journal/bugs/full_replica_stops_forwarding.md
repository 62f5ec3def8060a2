# A client's writes were not forwarded while it reached one replica with a nearly full disk

- **Found by:** an independent tester (a model).
- **Symptom:** A site's links to two replicas of a key failed, and the third had under 512 MiB free. Every `SET` there got `OVERLOADED` after 5 s.
- **Cause:** Any reachable and available replica prevented forwarding. A nearly full node reports itself available, and sheds each write.
- **Fix:** A replica that has shed the operation does not count (`Router.connectThroughGateway`).
- **Test:** `GatewayTest.forwardsWritesThatTheOnlyReachableReplicaSheds`.
- **Cost:** An overload beside a failed link now opens one gateway connection for that link. Each write still tries the full replica first.
