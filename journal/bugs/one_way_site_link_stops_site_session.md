# A link that fails in one direction inside a site, and one site down, stop the site's session (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Reads without a token failed with `ISOLATED` at both nodes of a site, although a third site could relay between them.
- **Cause:** The aggregator takes the other node for down, and sends no probe. That node hears the aggregator, and sends none either.
- **Tried, and test:** See [one_way_site_link_caps_node](one_way_site_link_caps_node.md).
