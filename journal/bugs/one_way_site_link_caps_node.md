# A link that failed in one direction, from a node to its aggregator, capped the node until the heal

- **Found by:** an independent tester (a model).
- **How it showed:** With such a link at two of three sites and the third site down, 6 of 8 writes failed with `ORIGIN_CAPPED`.
- **Cause:** Reports were never relayed. The node still received views, so it did not become an aggregator either.
- **Fix:** A view without states acknowledges a recent report: the aggregator resends the states to a node that has been silent for five
  ticks. A node whose reports stay unacknowledged for a quarter of the failure timeout (half, with a new aggregator) searches for a relay.
  Reports take the relay, and keep the route up at both ends.
- **Cost:** No new message or format. Views for a silent node carry the states, and a relayed route carries probes. Speed not measured.
  An aggregator of an older release does not resend the states, so the search starts only after it has left the node out.
- **Test:** `AggregatorTest.keepsANodeLiveWhoseLinkToTheAggregatorFails`, and the three tests after it.
