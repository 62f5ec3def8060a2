# One seed's permanent refusal ended `connect()`, although other seeds were good

- **Found by** an independent tester (a model).
- **How it showed:** by reading. A seed that lacks a new user, or that belongs to another secured cluster, answers `UNAUTHENTICATED`.
- **Cause:** the first permanent refusal stopped the engine.
- **Fix:** it is reported only after all seeds have failed, or at the timeout.
- **Cost:** with a wrong password and a silent seed, the error comes at the timeout.
- **Test:** `RoutingTest.reportsASeedsPermanentRefusalOnlyIfNoOtherSuppliesTheMap`.
