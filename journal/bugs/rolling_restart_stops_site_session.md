# `rolling-restart` stopped a node that the site's session needed

- **Found by:** an independent tester (a model), on node processes.
- **How it showed:** with the remote registrar of a two-node site down, the restart of one of its nodes made the other fail Redis commands without a token with `ISOLATED`.
- **Cause:** `StopCheck` tested replicas, the quorum of groups and relays, but not the registrars.
- **Fix:** it refuses a step that takes the majority of the registrars from a site that keeps a serving node.
- **Cost:** such a rolling restart stops until the missing node returns.
- **Test:** `StopCheckTest.keepsTheMajorityOfTheLeaseGrantorsOfASiteThatGoesOnServing`.
