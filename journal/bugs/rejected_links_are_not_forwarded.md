# A client's requests were never forwarded if the network rejected its connections

- **Found by:** an independent tester (a model).
- **Symptom:** A firewall answered a client's packets to all replicas of a key with resets. Every request got `UNREACHABLE`, although its site's node reached them.
- **Cause:** Only 2 s of silence made a link use the gateway, and a connect that fails at once is never silent.
- **Fix:** A link also counts as timed out once its connects have failed for 2 s while the cluster reports the node as live (`NodeLink`).
- **Test:** `GatewayTest.forwardsRequestsIfTheLinksToAllReplicasFail`.
- **Cost:** If no gateway reaches the replicas either, requests now fail at once, as behind a silent link.
