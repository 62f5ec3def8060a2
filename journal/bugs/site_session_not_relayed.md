# Failed links inside a site were not routed around

- **Found by:** an independent tester (a model).
- **How it showed:** A node that had lost its links to the other nodes of its site answered every Redis command without a token
  with `ISOLATED`, although one relay reached each registrar.
- **Cause:** `PeerRouter` had routes only to nodes that share a shard, which two nodes of one site never do.
- **Fix:** The routes on demand of [handoff_not_relayed](handoff_not_relayed.md).
- **Cost:** Probes between a holder and its registrars while commands are rare; not measured.
- **Test:** `OnDemandRouteTest.keepsTheLeaseOfTheSiteSessionThroughARelay`.
