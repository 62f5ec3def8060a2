# With three failure groups, a removed node still serves the site's session

- **Found by:** the model that fixed [the case of four groups](w6b_removed_node_serves_site_session.md), and shown once on node processes.
- **Symptom:** a node that was cut off and replaced as dead answered a connection without a token with a value that its successor had overwritten.
- **Status:** open. The node cannot tell this from an outage of two groups, in which it must read; [the two executions](w6b_removed_node_serves_site_session.md#what-remains) show why.
