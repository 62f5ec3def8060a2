# A link that failed in one direction, from a node to its aggregator, capped the node until the heal

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** With such a link at two of three sites and the third site down, 6 of 8 writes failed with `ORIGIN_CAPPED`.
- **Cause:** Reports were never relayed. The node still received views, so it did not become an aggregator either.
- **Fix:** The aggregator resends the node states to a node whose reports have stopped. That node then searches for a relay (`ReportDeliveryMonitor`), and its reports take the route.
- **A first version (5bb903f7)** was undone because two of its tests failed:
  - The node left the live set after 1 s. The aggregator counted it as slow for 3 s after their first message, and kept naming the direct link. Now a node with lost reports searches
    regardless, and a peer that is heard through a relay does not count as slow.
  - A healthy cluster sent 5,111 probes. It sends the same number without the fix, all in the 3 s for which the start's on-demand routes are kept up. The test was wrong, and now counts from their end.
- **Cost:** Full views for a silent node, and probes while the link fails. No message has changed.
- **Test:** `AggregatorTest`, four of whose cases fail without the fix.
