# A load balancer moved Redis clients to a site that lacked their writes

- **Found by:** an independent tester (a model).
- **How it showed:** By reading, and then in the simulator: after a move by `packaging/haproxy.cfg`, a client without a token could miss its own latest writes. The manual called that a limit.
- **Cause:** The session of such clients is one site's, and the next site had none of its past.
- **Fix:** The frontier carries that past ([the rule and the options](../moving-clients.md)).
- **Cost:** At a node that a balancer checks, a write without a token, or a read of a value that has just changed, always waits for the frontier. It did so only under load. A move takes 3 s longer. [Further cases were fixed later](move_drops_stranded_dependency.md).
- **Test:** `SiteMoveTest`, and `SiteReadinessTest.leavesThreeSecondsBetweenTwoSites` and `refusesCommandsUnderAnOldFrontierAfterAHealthCheck`.
