# A link that fails in one direction, from a node to its aggregator, caps the node until the heal (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** With such a link at two of three sites and the third site down, 6 of 8 writes failed with `ORIGIN_CAPPED`.
- **Cause:** Reports are never relayed. The node still receives views, so it does not become an aggregator either.
- **Tried (5bb903f7):** Relaying unacknowledged reports. All 512 commands of a run on node processes succeeded. It was undone because two of its tests
  failed: the node left the live set after 1 s, and a healthy cluster sent 5,111 probes in 10 s. Neither cause is traced, so the tests may be wrong.
- **Test:** None. `AggregatorTest` of that commit has the executions.
