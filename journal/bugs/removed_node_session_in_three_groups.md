# With three failure groups, a removed node still served the site's session

- **Found by:** the model that fixed [the case of four groups](w6b_removed_node_serves_site_session.md), and shown once on node processes.
- **Symptom:** a node that was cut off and replaced as dead answered a connection without a token with a value that its successor had overwritten.
- **Cause:** the first fix made the old node refuse, and was off with three groups, whose last survivor must read.
- **Fix, cost and tests:** [the successor waits](w6b_removed_node_serves_site_session.md), with any number of groups.
