# Without `round_trip_ms`, writes moved a client's reads to distant replicas

- **Found by:** an independent tester (a model), by reading the routing by [median delay](../loop-scheduling.md). Shown with fake nodes only.
- **Symptom:** sites are 60 ms apart, the topology states no round trips, and most requests are writes. The client reads from another site.
- **Cause:** each write is 60 ms later than the map implies, which counts against the local replica. The way to another replica counted as 0.
- **Fix:** if the map states no round trip to another site, a measured one of over 5 ms counts.
- **Cost:** none for a topology with round trips. A few reads still go to a distant replica before its round trip is measured.
- **Test:** `RoutingTest.keepsReadingLocallyAmongWritesIfTheMapStatesNoRoundTrips`, which fails without the fix.
