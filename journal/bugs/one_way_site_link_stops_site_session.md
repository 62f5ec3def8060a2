# One link that failed in one direction inside a site, and one site down, stopped the site's session

- **Found by:** an independent tester (a model).
- **How it showed:** Reads without a token failed with `ISOLATED` at both nodes of a site, although a third site could relay between them.
- **Cause:** The aggregator received no report of the other node, took it for down, and sent no probe. That node heard the aggregator, and sent none either.
- **Fix, cost and test:** Those of [one_way_site_link_caps_node](one_way_site_link_caps_node.md). The node searches even while it hears the aggregator directly.
