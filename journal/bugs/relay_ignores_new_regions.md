# A relay stayed in use after a keyspace had excluded its region

- **Found by:** an independent tester (a model).
- **How it showed:** Two European nodes exchanged messages through North America when a keyspace was restricted to Europe. The
  relay then received all values of that keyspace.
- **Cause:** The regions were checked only during the search for a relay.
- **Fix:** `PeerRouter` checks both relays of each route at every new map, and each relay that a peer names or that delivers a
  probe.
- **Cost:** If no other relay is allowed, the two nodes stay separated until their link returns.
- **Test:** `PeerRouterTest.givesUpARelayWhoseRegionANewMapExcludes`.
