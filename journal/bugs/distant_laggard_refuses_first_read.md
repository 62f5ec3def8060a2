# A client refuses its first read from a distant replica outside the frontier

- **Found by:** `benchmarks/large-cluster/run` on 1,008 nodes, where [14 reads](../thousand-nodes-again.md#refusals) failed with `UNREACHABLE` after 200 to 275 ms.
- **Status:** open.
- **Trigger:** Two replicas of a shard are down. The third runs, but is not in the live set, because it is a laggard or has just restarted. The client has no connection to it, and a handshake takes over 200 ms.
- **Effect:** The read fails with a retryable error. Reads succeed once the handshake has ended.
- **Cause:** `OutagePolicy` waits `PROBE_WAIT_MICROS` for a replica that the cluster reports as down. Until the handshake ends, this replica looks like a dead one, for which a failure is promised in about 250 ms.
- **Tried:** With a wait of 600 ms the read succeeds, but six cases of the client's `OutageTest` fail. Not tried: waiting only for reads, and only for the round trips of a new link.
- **Test:** `DistantLaggardReadTest.isExpectedToFailToAwaitTheHandshakeOfTheLastReplica`.
