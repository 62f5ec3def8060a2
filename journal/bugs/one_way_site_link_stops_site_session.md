# A link that failed in one direction inside a site, and one site down, stopped the site's session

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Reads without a token failed with `ISOLATED` at both nodes of a site, although a third site could relay between them.
- **Cause:** The aggregator took the other node for down, and sent no probe. That node heard the aggregator, and sent none either.
- **Fix, cost and test:** See [one_way_site_link_caps_node](one_way_site_link_caps_node.md). The node stays live, and its search gives the two a route.
- **Evidence:** The tester's case passed on node processes with 5bb903f7, and was not repeated with the present fix. A rewritten script did not reproduce `ISOLATED` even without the fix.
