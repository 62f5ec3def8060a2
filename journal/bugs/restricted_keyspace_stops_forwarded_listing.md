# A keyspace with regions stopped the forwarded listings of all others

- **Found by:** an independent tester (a model).
- **How it showed:** At a site that was cut off from a shard's replicas, `GET` was forwarded, but `SCAN` and `KEYS` got `UNREACHABLE`.
- **Cause:** The gateway refused every listing and feed if any keyspace excluded its region.
- **Fix:** It checks the keyspace that the request names, or else those of its shard.
- **Still open:** A `SCAN` or `KEYS` whose pattern does not start with a whole `KEYSPACE[@HOME]/` lists all keyspaces. It is refused if the site is also cut off from a shard of the restricted keyspace, as `testing/known-bugs/run restricted_keyspace_stops_forwarded_listing` shows.
- **Cost:** None.
- **Test:** `RequestForwardingTest.forwardsAListingBesideARestrictedKeyspaceOfOtherShards`.
